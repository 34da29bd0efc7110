package dev.tideline.transport;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * How late the network thread runs its timers. A node that is throttled, short of processor time or flooded with messages
 * sees it here, and so can tell its own slowness from its peers'. The network thread writes, and any thread may read.
 */
public final class LoopLag {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** The mean follows about this many of the latest timers, so one collection is soon forgotten. */
    private static final int SAMPLES = 8;

    /** One long pause says little of how the node will run after it. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** About six seconds' worth. */
    private static final int USUAL_SAMPLES = 256;

    private static final long MAX_USUAL_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private volatile long meanNanos;
    private volatile long usualNanos;
    private volatile long ticks;

    LoopLag() {}

    public long meanNanos() {
        return meanNanos;
    }

    /** The mean over several seconds. */
    public long usualNanos() {
        return usualNanos;
    }

    /** Grows several times a second, as long as the network thread gets round to its timers and its sockets. */
    public long ticks() {
        return ticks;
    }

    void watch(ScheduledExecutorService loop) {
        long dueNanos = System.nanoTime() + INTERVAL_NANOS;
        Runnable tick = () -> {
            note(System.nanoTime() - dueNanos);
            watch(loop);
        };
        Future<?> _ = loop.schedule(tick, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    synchronized void note(long lateNanos) {
        meanNanos += (Math.clamp(lateNanos, 0, MAX_SAMPLE_NANOS) - meanNanos) / SAMPLES;
        usualNanos += (Math.clamp(lateNanos, 0, MAX_USUAL_SAMPLE_NANOS) - usualNanos) / USUAL_SAMPLES;
        ticks++;
    }
}
