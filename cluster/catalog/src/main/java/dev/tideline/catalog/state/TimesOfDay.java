package dev.tideline.catalog.state;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Which times of day the leaders' clocks have shown, and during which versions. Times rise only between two jumps of the
 * clock, so one may have been shown twice, or never.
 *
 * @param stretches oldest first. The last has no end yet.
 * @param lastMicros the time of day in the last entry
 * @param lastClockMillis the elapsed time in that entry
 */
public record TimesOfDay(List<Stretch> stretches, long lastMicros, long lastClockMillis) {
    static final TimesOfDay FIRST = new TimesOfDay(List.of(Stretch.from(0, Long.MIN_VALUE)), Long.MIN_VALUE, 0);

    private static final long LEAST_JUMP_MICROS = 100_000;
    private static final int MOST_STRETCHES = 1024;

    /** The clock ran evenly from {@code fromMicros} until before {@code toMicros}. The version during a jump is in the stretches on both sides. */
    public record Stretch(long first, long last, long fromMicros, long toMicros) {
        static Stretch from(long version, long micros) {
            return new Stretch(version, Long.MAX_VALUE, micros, Long.MAX_VALUE);
        }
    }

    /** Whether the last entry is later, so that no entry to come can be the last by that time unless the clock jumps. */
    public boolean hasPassed(long micros) {
        return lastMicros > micros;
    }

    /** One for each time that the clock has passed it. */
    public List<SoughtVersion> versionsAt(long micros) {
        return stretches.stream()
                .limit(hasPassed(micros) ? stretches.size() : stretches.size() - 1)
                .filter(stretch -> stretch.fromMicros() <= micros && micros < stretch.toMicros())
                .map(stretch -> new SoughtVersion(stretch.first(), stretch.last(), micros))
                .toList();
    }

    /** Two leaders' elapsed times cannot be compared. Between them a jump is a step back, or one ahead that the second has seen. */
    TimesOfDay after(long version, Entry entry, boolean hasSameLeader) {
        long micros = entry.timeOfDayMicros();
        boolean hasSkipped = entry.skippedMicros() > LEAST_JUMP_MICROS && lastMicros != Long.MIN_VALUE;
        long withoutLeader = hasSkipped ? Math.max(0, micros - lastMicros - entry.skippedMicros()) : 0;
        long elapsed =
                hasSameLeader ? TimeUnit.MILLISECONDS.toMicros(entry.clockMillis() - lastClockMillis) : withoutLeader;
        boolean hasJumped = hasSameLeader
                ? Math.abs(micros - lastMicros - elapsed) > LEAST_JUMP_MICROS
                : hasSkipped || micros < lastMicros;
        return new TimesOfDay(
                hasJumped ? cutAt(version - 1, lastMicros + elapsed, micros - elapsed) : stretches,
                micros,
                entry.clockMillis());
    }

    private List<Stretch> cutAt(long version, long endMicros, long startMicros) {
        Stretch open = stretches.getLast();
        return Stream.concat(
                        stretches.stream().limit(stretches.size() - 1),
                        Stream.of(
                                new Stretch(open.first(), version, open.fromMicros(), endMicros),
                                Stretch.from(version, startMicros)))
                .skip(stretches.size() < MOST_STRETCHES ? 0 : 1)
                .toList();
    }
}
