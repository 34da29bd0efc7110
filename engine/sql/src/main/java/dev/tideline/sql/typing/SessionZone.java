package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The session's time zone. Under any but UTC, whatever it would change is refused, unless {@link ClockChanges} works it out. */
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

    /** The region's name as Java spells it, if its clocks have ever changed. */
    Optional<String> changingRegion() {
        return hasOneOffset() ? Optional.empty() : region().findFirst();
    }

    /** Whether a day of this century begins after midnight. Many zones had one before that, and would all be slowed. */
    boolean skipsMidnights() {
        return rules().flatMap(rules -> rules.getTransitions().stream())
                .filter(change -> change.isGap() && change.getDateTimeAfter().getYear() >= 2000)
                .anyMatch(SessionZone::skipsMidnight);
    }

    private static boolean skipsMidnight(ZoneOffsetTransition gap) {
        LocalDateTime lastSkipped = gap.getDateTimeAfter().minusSeconds(1);
        return !lastSkipped.toLocalDate().atStartOfDay().isBefore(gap.getDateTimeBefore());
    }

    private Stream<ZoneRules> rules() {
        return region().map(id -> ZoneId.of(id).getRules());
    }

    /** None if the name is not a region's. */
    private Stream<String> region() {
        return ZoneId.getAvailableZoneIds().stream().filter(name::equalsIgnoreCase);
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
