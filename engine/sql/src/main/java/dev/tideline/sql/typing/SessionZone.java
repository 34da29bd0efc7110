package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** The session's time zone. Only UTC exists here, so under any other, whatever the zone would change is refused. */
record SessionZone(String name) {
    private static final Pattern UTC =
            Pattern.compile("(?i)(etc/)?(utc|uct|gmt|z|zulu|universal|greenwich)?([+-]?0{1,2}(:?00){0,2})?");

    /** Whether the time is written as a clock in this zone shows it, so that its offset adds nothing. */
    boolean shows(OffsetDateTime time) {
        ZoneOffset offset = time.getOffset();
        if (UTC.matcher(name).matches()) {
            return offset.equals(ZoneOffset.UTC);
        }
        // As in POSIX, a zone such as GMT+03:00 counts its hours westwards.
        return name.equals("GMT" + ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds()))
                || ZoneId.getAvailableZoneIds().stream()
                        .filter(name::equalsIgnoreCase)
                        .anyMatch(id -> ZoneId.of(id).getRules().isValidOffset(time.toLocalDateTime(), offset));
    }

    void requireUtc(String feature) {
        if (!UTC.matcher(name).matches()) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "%s depends on the session's time zone, which is %s, and only UTC is supported. Run SET TIME ZONE 'UTC' first."
                            .formatted(feature, name));
        }
    }
}
