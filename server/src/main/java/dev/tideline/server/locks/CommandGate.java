package dev.tideline.server.locks;

import dev.tideline.columns.Cancellation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets a few commands into the catalog's log at a time. One about a lock costs every node a pass over all locks, so a crowd waits
 * here, and not ahead of everyone's commits. Thread-safe.
 */
final class CommandGate {
    static final int WIDTH = 4;
    private static final long POLL_MILLIS = 50;

    private final Semaphore room = new Semaphore(WIDTH, true);
    private final long patienceNanos;
    private volatile long movedAtNanos = System.nanoTime();

    /** Once none has ended for so long, all go, so that they learn together that the catalog is out of reach. */
    CommandGate(long patienceNanos) {
        this.patienceNanos = patienceNanos;
    }

    <T> T pass(Supplier<T> command) {
        boolean hasRoom = awaitRoom();
        try {
            return command.get();
        } finally {
            movedAtNanos = System.nanoTime();
            room.release(hasRoom ? 1 : 0);
        }
    }

    private boolean awaitRoom() {
        long startNanos = System.nanoTime();
        try {
            while (!room.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                Cancellation.checkBeforeWaiting();
                long now = System.nanoTime();
                if (Math.min(now - startNanos, now - movedAtNanos) > patienceNanos) {
                    return false;
                }
            }
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
