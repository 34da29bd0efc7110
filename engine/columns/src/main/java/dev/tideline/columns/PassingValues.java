package dev.tideline.columns;

/**
 * How large the values that one thread computes for one batch may be. No budget is charged for them, and a crowd of slow
 * queries has many threads for each core, so the threads divide a part of the heap among them. Thread-safe.
 */
public final class PassingValues {
    private static final long MAX_BYTES = 16 << 20;
    private static final long MIN_BYTES = 256 << 10;
    private static final long MAX_UNCLAIMED_BYTES = 1 << 20;
    private static final long MIN_UNCLAIMED_BYTES = 128 << 10;

    /** A thread holds about three times its limit, as arguments and as a buffer that doubles. */
    private static final int PART_OF_HEAP = 16;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private static volatile long limitBytes = MAX_BYTES;

    private static volatile long unclaimedBytes = MAX_UNCLAIMED_BYTES;

    private PassingValues() {}

    /** Says how many threads work on rows beyond one for each core. */
    public static void shareAmong(int extraThreads) {
        limitBytes = extraThreads <= 0
                ? MAX_BYTES
                : Math.clamp(HEAP_BYTES / PART_OF_HEAP / extraThreads, MIN_BYTES, MAX_BYTES);
        unclaimedBytes = Math.clamp(
                Heap.reserveBytes() / 2 / Math.max(1, extraThreads), MIN_UNCLAIMED_BYTES, MAX_UNCLAIMED_BYTES);
    }

    /** A step that allocates less need not ask for {@link Headroom}, since the heap's reserve covers one on every thread. */
    public static long unclaimedBytes() {
        return unclaimedBytes;
    }

    public static long limitBytes() {
        return limitBytes;
    }
}
