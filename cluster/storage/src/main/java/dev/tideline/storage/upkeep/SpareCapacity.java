package dev.tideline.storage.upkeep;

import dev.tideline.columns.DiskWatch;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The part of its time for which this node's busiest resource has lately stood idle. Upkeep that gets in the way of
 * queries makes their reads last longer, which shows here as less to spare.
 */
public final class SpareCapacity {
    /** Load counts at once, but calm only by this much in each sample, since queries come in bursts. */
    private static final double RECOVERY = 0.25;

    private static final int QUIET_SAMPLES = 4;

    private final LongSupplier clock;
    private final List<LongSupplier> busyNanos;
    private final long[] busyBefore;
    private long sampledAt;
    private volatile double fraction;

    /** Queries set it and the sampler counts it down. A lost update only ends their precedence a little early or late. */
    private volatile int samplesUntilQuiet;

    /** @param busyNanos for each resource, how long it has been in use so far */
    SpareCapacity(LongSupplier clock, List<LongSupplier> busyNanos) {
        this.clock = clock;
        this.busyNanos = busyNanos;
        this.busyBefore = busyNanos.stream().mapToLong(LongSupplier::getAsLong).toArray();
        this.sampledAt = clock.getAsLong();
    }

    /** Watches the processors as well as the disk: on a fast disk, it is checksums and copying that queries would feel. */
    public static SpareCapacity ofThisNode() {
        return new SpareCapacity(System::nanoTime, List.of(DiskWatch::busyNanos, SpareCapacity::nanosOfEachCore));
    }

    /** Call on every beat, from one thread. */
    public void sample() {
        long now = clock.getAsLong();
        long busiest = 0;
        for (int resource = 0; resource < busyBefore.length; resource++) {
            long busy = busyNanos.get(resource).getAsLong();
            busiest = Math.max(busiest, busy - busyBefore[resource]);
            busyBefore[resource] = busy;
        }
        double idle = Math.max(0, 1 - (double) busiest / Math.max(1, now - sampledAt));
        fraction = Math.min(idle, fraction + RECOVERY * (idle - fraction));
        sampledAt = now;
        samplesUntilQuiet = Math.max(0, samplesUntilQuiet - 1);
    }

    public boolean queriesAreReading() {
        return samplesUntilQuiet > 0;
    }

    /** A query has opened a file. */
    public void noteQuery() {
        if (samplesUntilQuiet != QUIET_SAMPLES) {
            samplesUntilQuiet = QUIET_SAMPLES;
        }
    }

    /** For one thread, which tells it of the bytes that it handles. It rests only while queries are reading on this node. */
    public LongConsumer yieldingToQueries() {
        Pacer pacer = new Pacer(Throttle.BESIDE_QUERIES, this);
        return bytes -> {
            if (queriesAreReading()) {
                pacer.handled(bytes);
            }
        };
    }

    /** From 0 to 1. */
    double fraction() {
        return fraction;
    }

    private static long nanosOfEachCore() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos()
                / Runtime.getRuntime().availableProcessors();
    }
}
