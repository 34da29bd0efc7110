package dev.tideline.catalog.raft;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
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

    /** A voter's clock showed {@code shown} between two moments of elapsed time, however long either node was paused. */
    private record Reading(long shown, long askedAt, long heardAt) {}

    private final LongSupplier ownClock;
    private final LongSupplier elapsed;
    private final Map<Integer, Reading> readings = new HashMap<>();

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
        readings.put(voter, new Reading(shown, askedAt, now));
        readings.values().removeIf(reading -> now - reading.heardAt() > KEPT_MICROS);
    }

    /** This node's time, unless most clocks, counting its own, are surely earlier or surely later. Then the middle one's. */
    synchronized long timeOfDayMicros() {
        long before = elapsedMicros();
        long own = ownClock.getAsLong();
        long after = elapsedMicros();
        int most = (readings.size() + 1) / 2 + 1;
        if (readings.size() < most) {
            return own;
        }
        long[] earliest = sorted(reading -> reading.shown() + before - reading.heardAt());
        long[] latest = sorted(reading -> reading.shown() + after - reading.askedAt());
        if (latest[most - 1] < own - TOLERANCE_MICROS) {
            // A reply is labelled as it leaves, after any wait for the disk, so this bound is the closer one.
            return earliest[most - 1];
        }
        long reachedByMost = earliest[earliest.length - most];
        return reachedByMost > own + TOLERANCE_MICROS ? reachedByMost : own;
    }

    private long[] sorted(ToLongFunction<Reading> time) {
        return readings.values().stream().mapToLong(time).sorted().toArray();
    }
}
