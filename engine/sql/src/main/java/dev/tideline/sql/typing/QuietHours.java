package dev.tideline.sql.typing;

import static java.time.temporal.ChronoUnit.MICROS;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The times after a midnight at which a region's clocks never change, as eight hours after it in London. */
final class QuietHours {
    /** Nothing is said of earlier days, when clocks were changed at all sorts of hours. */
    static final LocalDate SINCE = LocalDate.of(2000, 1, 1);

    /** By then the last known rules have repeated themselves on every calendar. */
    private static final int LAST_YEAR = 2120;

    private final ZoneId zone;
    private final Map<Long, Boolean> known = new HashMap<>();

    QuietHours(ZoneId zone) {
        this.zone = zone;
    }

    boolean include(long microsAfterMidnight) {
        return known.computeIfAbsent(
                microsAfterMidnight, micros -> changes().noneMatch(change -> canEndInDoubt(micros, change)));
    }

    private Stream<ZoneOffsetTransition> changes() {
        return Stream.iterate(
                zone.getRules()
                        .nextTransition(SINCE.minusDays(1).atStartOfDay(zone).toInstant()),
                change -> change != null && change.getDateTimeBefore().getYear() <= LAST_YEAR,
                change -> zone.getRules().nextTransition(change.getInstant()));
    }

    /** In doubt are the first pass of a repeated hour, and the hour that skipped readings stand for. */
    private boolean canEndInDoubt(long micros, ZoneOffsetTransition change) {
        Instant start =
                change.isGap() ? change.getInstant() : change.getInstant().plus(change.getDuration());
        Instant earliest = start.minus(micros, MICROS);
        Instant latest = earliest.plus(change.getDuration().abs()).minusNanos(1);
        return !LocalDate.ofInstant(latest, zone)
                .atStartOfDay(zone)
                .withLaterOffsetAtOverlap()
                .toInstant()
                .isBefore(earliest);
    }
}
