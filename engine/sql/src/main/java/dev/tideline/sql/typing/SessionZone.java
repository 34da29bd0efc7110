package dev.tideline.sql.typing;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MICROS;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Instant;
import java.time.LocalDate;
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

    /** Whether no clock was put forward or back between two of its readings, which are timestamps' microseconds. */
    boolean keepsItsOffset(long one, long other) {
        return rules().anyMatch(
                        rules -> keepsItsOffset(rules, clock(Math.min(one, other)), clock(Math.max(one, other))));
    }

    /** A reading that was skipped or repeated counts as a change. */
    private static boolean keepsItsOffset(ZoneRules rules, LocalDateTime from, LocalDateTime to) {
        if (rules.getTransition(from) != null || rules.getTransition(to) != null) {
            return false;
        }
        ZoneOffsetTransition next = rules.nextTransition(from.toInstant(rules.getOffset(from)));
        return next == null || next.getInstant().isAfter(to.toInstant(rules.getOffset(to)));
    }

    private static LocalDateTime clock(long reading) {
        return LocalDate.EPOCH.atStartOfDay().plus(reading, MICROS);
    }

    /**
     * The region's name as Java spells it, if its clocks change and can be followed. They cannot where they skip a midnight:
     * PostgreSQL carries that day's late start on to every day that is made from it, and here days stay at midnight.
     */
    Optional<String> changingRegion() {
        return hasOneOffset() || rules().anyMatch(SessionZone::skipsMidnights)
                ? Optional.empty()
                : region().findFirst();
    }

    /** In these decades. Most regions did so long ago. */
    private static boolean skipsMidnights(ZoneRules rules) {
        return Stream.iterate(
                        rules.nextTransition(Instant.parse("2000-01-01T00:00:00Z")),
                        change -> change != null && change.getDateTimeBefore().getYear() < 2040,
                        change -> rules.nextTransition(change.getInstant()))
                .anyMatch(change -> rules.getValidOffsets(
                                change.getDateTimeAfter().truncatedTo(DAYS))
                        .isEmpty());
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
