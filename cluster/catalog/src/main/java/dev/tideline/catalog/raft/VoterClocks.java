package dev.tideline.catalog.raft;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * The time of day with which a leader labels entries. Nobody measures the time between two leaders, so the log could not
 * show that a new one's clock is ahead. Hence it asks the voters, whose replies carry their clocks.
 */
final class VoterClocks {
    private static final long TOLERANCE_MICROS = 20_000;
    private static final long KEPT_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** Bounds on how far a voter's clock is ahead of elapsed time, however long either node was paused. */
    private record Reading(long least, long most, long heardAt) {
        /** A reply that was delayed says less than those before it. They count, as far as it allows, unless the clock has jumped. */
        Reading narrowedBy(Reading next) {
            return next.least > most + TOLERANCE_MICROS || next.most < least - TOLERANCE_MICROS
                    ? next
                    : new Reading(
                            Math.clamp(least, next.least, next.most),
                            Math.clamp(most, next.least, next.most),
                            next.heardAt);
        }
    }

    private final LongSupplier ownClock;
    private final LongSupplier elapsed;
    private final Map<Integer, Reading> readings = new HashMap<>();

    /** How far the time of day was ahead of elapsed time, when this node last applied an entry. */
    private volatile OptionalLong offsetAtLastEntry = OptionalLong.empty();

    VoterClocks() {
        this(VoterClocks::ownMicros, () -> TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
    }

    /** Both count microseconds. */
    VoterClocks(LongSupplier ownClock, LongSupplier elapsed) {
        this.ownClock = ownClock;
        this.elapsed = elapsed;
    }

    static long ownMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    long elapsedMicros() {
        return elapsed.getAsLong();
    }

    /** Takes a voter's reply to a request that was sent after {@link #elapsedMicros} gave {@code askedAt}. */
    synchronized void hear(int voter, long shown, long askedAt) {
        long now = elapsedMicros();
        readings.merge(voter, new Reading(shown - now, shown - askedAt, now), Reading::narrowedBy);
        readings.values().removeIf(reading -> now - reading.heardAt() > KEPT_MICROS);
    }

    /** This node's time, unless most clocks, counting its own, are surely earlier or surely later. Then the middle one's. */
    synchronized long timeOfDayMicros() {
        long before;
        long own;
        long after;
        // A pause between these would hide a wrong clock.
        do {
            before = elapsedMicros();
            own = ownClock.getAsLong();
            after = elapsedMicros();
        } while (after - before > TOLERANCE_MICROS);
        int most = (readings.size() + 1) / 2 + 1;
        if (readings.size() < most) {
            return own;
        }
        long[] earliest = sorted(before, Reading::least);
        long[] latest = sorted(after, Reading::most);
        if (latest[most - 1] < own - TOLERANCE_MICROS) {
            // A reply is labelled as it leaves, after any wait for the disk, so this bound is the closer one.
            return earliest[most - 1];
        }
        long reachedByMost = earliest[earliest.length - most];
        return reachedByMost > own + TOLERANCE_MICROS ? reachedByMost : own;
    }

    /** The label is behind the time if the entry comes late, and this node's clock may be behind too, so the later one counts. */
    void applied(long label) {
        long now = elapsedMicros();
        offsetAtLastEntry = OptionalLong.of(Math.max(label, ownClock.getAsLong()) - now);
    }

    /** How far the time of day must have jumped ahead since the last entry, to give this label now. */
    long skippedMicros(long label) {
        OptionalLong offset = offsetAtLastEntry;
        long skipped = offset.isPresent() ? label - elapsedMicros() - offset.getAsLong() : 0;
        return skipped > TOLERANCE_MICROS ? skipped : 0;
    }

    private long[] sorted(long elapsedMicros, ToLongFunction<Reading> offset) {
        return readings.values().stream()
                .mapToLong(reading -> elapsedMicros + offset.applyAsLong(reading))
                .sorted()
                .toArray();
    }
}
