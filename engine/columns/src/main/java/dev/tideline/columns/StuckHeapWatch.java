package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Halts a node that does nothing but collect garbage. If each collection frees a few bytes, no allocation ever fails, and the
 * process would stay, deaf, where its service would restart one that had ended. Once it runs, this allocates nothing.
 */
final class StuckHeapWatch {
    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_STUCK_LOOKS = 30;
    /** It goes by time, since such a heap still counts megabytes as free that nothing can use. */
    private static final double STUCK_SHARE_OF_TIME = 0.97;
    /** Any other look cancels so many of those. */
    private static final int FORGIVEN_LOOKS = 3;

    private static final byte[] LAST_WORDS =
            "The node halts, since its heap stays full however often it is collected.\n"
                    .getBytes(StandardCharsets.UTF_8);

    private StuckHeapWatch() {}

    static void start(FullCollections collections) {
        Thread.ofPlatform().name("stuck-heap").daemon().start(() -> watch(collections));
    }

    private static void watch(FullCollections collections) {
        // A first call may load a class, for which a full heap has no room.
        System.err.write(LAST_WORDS, 0, 0);
        int stuckLooks = 0;
        while (stuckLooks < MAX_STUCK_LOOKS) {
            long startedAt = System.nanoTime();
            long before = collections.nanos();
            LockSupport.parkNanos(LOOK_NANOS);
            boolean isStuck = collections.nanos() - before > STUCK_SHARE_OF_TIME * (System.nanoTime() - startedAt);
            stuckLooks = isStuck ? stuckLooks + 1 : Math.max(0, stuckLooks - FORGIVEN_LOOKS);
        }
        try {
            System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
        } finally {
            Heap.halt();
        }
    }
}
