package dev.tideline.server.handover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tideline.catalog.liveness.Slowness;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Whether this node is slow: an ordinary thread keeps waking late, though the process uses little of its processors. So
 * it is stopped in bursts, or starved by other programs. Its own queries and collections use the processors, and a lone
 * pause is left out. One thread at a time writes, and any may read.
 */
final class OwnPace {
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    static final long STOP_NANOS = MILLISECONDS.toNanos(50);
    private static final long SLOW_NANOS = MILLISECONDS.toNanos(15);
    private static final long SUSPECT_NANOS = MILLISECONDS.toNanos(5);
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(300);
    private static final int FEWEST_SAMPLES = 6;

    /**
     * A starved node wakes promptly once it has been relieved of its work, and so looks well. It costs little to stay
     * relieved, so a verdict outlasts its last sign by as long as the signs went on, within these bounds.
     */
    private static final long SHORTEST_VERDICT_NANOS = MILLISECONDS.toNanos(2000);

    private static final long LONGEST_VERDICT_NANOS = MILLISECONDS.toNanos(8000);

    private static final long LASTING_NANOS = MILLISECONDS.toNanos(4000);

    /** A process that has more than this part of its processors is busy, not slow. */
    private static final int BUSY_SHARE = 3;

    private record Sample(long lateNanos, long processorNanos) {}

    private final int cores;
    private final Deque<Sample> window = new ArrayDeque<>();
    private long windowNanos;
    private long sinceSignNanos;
    private volatile int stopsInARow;
    private volatile long lateNanos;
    private volatile long slowForNanos;

    OwnPace(int cores) {
        this.cores = cores;
    }

    /** One sleep of {@link #INTERVAL_NANOS} has ended so late, and the process has used so much meanwhile. */
    void woke(long late, long processorNanos) {
        window.addLast(new Sample(late, processorNanos));
        windowNanos += INTERVAL_NANOS + late;
        while (window.size() > FEWEST_SAMPLES
                && windowNanos - INTERVAL_NANOS - window.getFirst().lateNanos() >= WINDOW_NANOS) {
            windowNanos -= INTERVAL_NANOS + window.removeFirst().lateNanos();
        }
        boolean wasStopped = late >= STOP_NANOS && !isBusy(processorNanos, INTERVAL_NANOS + late);
        stopsInARow = wasStopped ? stopsInARow + 1 : 0;
        // The window may still hold the busy time before the first stop.
        long mean = Math.max(meanLateness(), stopsInARow > 1 ? STOP_NANOS : 0);
        long signsForNanos = slowForNanos;
        if (mean >= (isSlow() ? SUSPECT_NANOS : SLOW_NANOS)) {
            slowForNanos = isSlow() ? signsForNanos + sinceSignNanos + INTERVAL_NANOS + late : 1;
            sinceSignNanos = 0;
        } else {
            sinceSignNanos += INTERVAL_NANOS + late;
            if (sinceSignNanos > Math.clamp(signsForNanos, SHORTEST_VERDICT_NANOS, LONGEST_VERDICT_NANOS)) {
                slowForNanos = 0;
            }
        }
        lateNanos = isSlow() ? Math.max(mean, SLOW_NANOS) : mean;
    }

    boolean hasJustStopped() {
        return stopsInARow > 0;
    }

    boolean isSlow() {
        return slowForNanos > 0;
    }

    /** Whether it is stopped in bursts, or has been slow for seconds. A machine that shares its host is often slow for less. */
    boolean isVerySlow() {
        return isSlow() && (lateNanos >= STOP_NANOS || slowForNanos >= LASTING_NANOS);
    }

    Slowness slowness() {
        return slowForNanos >= LASTING_NANOS ? Slowness.LASTING : isSlow() ? Slowness.BRIEF : Slowness.NONE;
    }

    /** From the first sign of it to the latest. Zero unless it is slow. */
    long slowForNanos() {
        return slowForNanos;
    }

    /** Whether it may soon be slow, and should know by then who could help. */
    boolean isSuspect() {
        return lateNanos >= SUSPECT_NANOS;
    }

    /** How late its threads usually wake. */
    long lateNanos() {
        return lateNanos;
    }

    private boolean isBusy(long usedNanos, long elapsedNanos) {
        return usedNanos * BUSY_SHARE > elapsedNanos * cores;
    }

    private long meanLateness() {
        long total = 0;
        long worst = 0;
        long used = 0;
        for (Sample sample : window) {
            total += sample.lateNanos();
            worst = Math.max(worst, sample.lateNanos());
            used += sample.processorNanos();
        }
        return isBusy(used, windowNanos) || window.size() < FEWEST_SAMPLES ? 0 : (total - worst) / (window.size() - 1);
    }
}
