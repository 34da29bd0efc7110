package dev.tideline.sql.typing;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MICROS;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
                || rules().anyMatch(rules -> rules.isValidOffset(time.toLocalDateTime(), offset));
    }

    boolean hasOneOffset() {
        return UTC.matcher(name).matches()
                || name.matches("GMT[+-][0-9:]+")
                || rules().anyMatch(ZoneRules::isFixedOffset);
    }

    /** Whether no clock was put forward or back between two of its readings, which are timestamps' microseconds. */
    boolean keepsItsOffset(long one, long other) {
        // A reading is less than a day from its instant.
        Instant from = Instant.EPOCH.plus(Math.min(one, other), MICROS).minus(1, DAYS);
        Instant to = Instant.EPOCH.plus(Math.max(one, other), MICROS).plus(1, DAYS);
        return rules().map(rules -> Optional.ofNullable(rules.nextTransition(from)))
                .anyMatch(next -> next.isEmpty() || next.get().getInstant().isAfter(to));
    }

    /** None if the name is not a region's. */
    private Stream<ZoneRules> rules() {
        return ZoneId.getAvailableZoneIds().stream()
                .filter(name::equalsIgnoreCase)
                .map(id -> ZoneId.of(id).getRules());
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
