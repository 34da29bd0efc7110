package dev.tideline.server.locks;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Lets a few commands into the catalog's log at a time. One about a lock costs every node a pass over all locks, so a crowd waits
 * here, and not ahead of everyone's commits. Thread-safe.
 */
final class CommandGate {
    static final int WIDTH = 4;
    private static final long POLL_MILLIS = 50;
    private static final long LONGEST_POLL_MILLIS = 1000;
    private static final int WAITERS_OF_A_POLL = 16;

    private final Semaphore room = new Semaphore(WIDTH, true);
    private final AtomicInteger waiters = new AtomicInteger();
    private final AtomicLong unanswered = new AtomicLong();

    /** How long one of so many waiters sleeps between its looks for a cancel. A crowd's looks alone would fill a core. */
    static long pollMillis(int crowd) {
        return Math.min(POLL_MILLIS * (1 + crowd / WAITERS_OF_A_POLL), LONGEST_POLL_MILLIS);
    }

    /** Likewise, but a short timeout must not come much later than it was asked for. */
    static long pollMillis(int crowd, long waitedMillis) {
        return Math.clamp(waitedMillis / 2, POLL_MILLIS, pollMillis(crowd));
    }

    /** Once the catalog has left one unanswered, all that wait go, so that they need not learn of that in turn. */
    Outcome pass(Supplier<Outcome> command) {
        boolean hasRoom = awaitRoom();
        try {
            Outcome outcome = command.get();
            if (outcome instanceof Outcome.NotSaved || outcome instanceof Outcome.Unknown) {
                unanswered.incrementAndGet();
            }
            return outcome;
        } finally {
            room.release(hasRoom ? 1 : 0);
        }
    }

    private boolean awaitRoom() {
        long before = unanswered.get();
        waiters.incrementAndGet();
        try {
            while (!room.tryAcquire(pollMillis(waiters.get()), TimeUnit.MILLISECONDS)) {
                Cancellation.checkBeforeWaiting();
                if (unanswered.get() != before) {
                    return false;
                }
            }
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            waiters.decrementAndGet();
        }
    }
}
