package dev.tideline.storage.shipping;

import java.time.Duration;
import java.util.Arrays;

/**
 * How long a parcel may take before its files are also sent elsewhere. That must be long by the standard of other
 * parcels: when every node is busy loading, more copies would only slow them further, and would all have to move home.
 */
final class TransferPace {
    /** A large cluster's first parcels meet cold nodes and new connections, and each stand-in is one more of those. */
    private static final long LEAST_IN_LARGE_CLUSTER_NANOS =
            Duration.ofSeconds(5).toNanos();

    private static final int SLOWER_BY = 4;

    private final long[] recentNanos = new long[15];
    private final long leastPatienceNanos;
    private int count;

    TransferPace() {
        this(Duration.ofSeconds(1));
    }

    TransferPace(Duration leastPatience) {
        leastPatienceNanos = leastPatience.toNanos();
    }

    synchronized void took(long nanos) {
        recentNanos[Math.floorMod(count++, recentNanos.length)] = nanos;
    }

    long patienceNanos(boolean largeCluster) {
        return patienceNanos(Math.max(leastPatienceNanos, largeCluster ? LEAST_IN_LARGE_CLUSTER_NANOS : 0));
    }

    synchronized long patienceNanos(long leastNanos) {
        long[] sorted = Arrays.copyOf(recentNanos, Math.clamp(count, 1, recentNanos.length));
        Arrays.sort(sorted);
        return Math.max(leastNanos, SLOWER_BY * sorted[(sorted.length - 1) / 2]);
    }
}
