package dev.tideline.server.kafka;

import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * One reader's leave to take large answers from brokers. A consumer keeps an answer from each broker for as long as it likes, and
 * no setting bounds the first batch in one. So only a few of a node's consumers may have such answers, and a turn ends only with
 * its consumer. For one thread.
 */
public final class FetchTurn {
    /** Each is for one broker's answers. Together they have an eighth of the heap. */
    private static final int PLACES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8 / ClientSettings.FETCH_BYTES, 1, 1024);

    private static final Semaphore FREE = new Semaphore(PLACES, true);

    /** An answer of this size needs no turn, so sources that only trickle never wait. */
    private static final int SMALL_BYTES = 32 << 10;

    private int brokers = 1;
    private int taken;
    private boolean isNeeded;

    /** With how many others, at most, a reader shares what is kept for its kind. */
    public int sharers(int readersOnNode) {
        return taken > 0 ? Math.min(readersOnNode, PLACES) : readersOnNode;
    }

    /** Whether it has a turn, and others wait for one. */
    public boolean isWantedByOthers() {
        return taken > 0 && FREE.hasQueuedThreads();
    }

    public boolean isHeld() {
        return taken > 0;
    }

    /** Whether the last consumer was refused an answer. */
    public boolean isNeeded() {
        return isNeeded;
    }

    /** Call while there is no consumer. */
    public void await() {
        FREE.acquireUninterruptibly(brokers);
        taken = brokers;
        isNeeded = false;
    }

    /** Call once the consumer is closed. */
    public void end() {
        FREE.release(taken);
        taken = 0;
    }

    void noteBrokers(int count) {
        brokers = Math.clamp(count, 1, PLACES);
    }

    /** Where a consumer gets room for each answer, once it has read its length. */
    MemoryPool pool(Runnable onRefusal) {
        return new MemoryPool() {
            @Override
            public @Nullable ByteBuffer tryAllocate(int bytes) {
                if (bytes <= SMALL_BYTES || taken > 0 || takeAtOnce()) {
                    return ByteBuffer.allocate(bytes);
                }
                isNeeded = true;
                onRefusal.run();
                return null;
            }

            @Override
            public void release(ByteBuffer answer) {}

            @Override
            public long size() {
                return Long.MAX_VALUE;
            }

            @Override
            public long availableMemory() {
                return Long.MAX_VALUE;
            }

            @Override
            public boolean isOutOfMemory() {
                return false;
            }
        };
    }

    private boolean takeAtOnce() {
        if (!FREE.hasQueuedThreads() && FREE.tryAcquire(brokers)) {
            taken = brokers;
        }
        return taken > 0;
    }
}
