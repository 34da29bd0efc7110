package dev.tideline.server.locks;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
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
    private final AtomicLong answers = new AtomicLong();
    private final LongSupplier clock;

    /** Whoever has waited since before this time gives up. */
    private final AtomicLong failsBeforeNanos;

    CommandGate(LongSupplier clock) {
        this.clock = clock;
        this.failsBeforeNanos = new AtomicLong(clock.getAsLong());
    }

    /** How long one of so many waiters sleeps between its looks for a cancel. A crowd's looks alone would fill a core. */
    static long pollMillis(int crowd) {
        return Math.min(POLL_MILLIS * (1 + crowd / WAITERS_OF_A_POLL), LONGEST_POLL_MILLIS);
    }

    /** Likewise, but a short timeout must not come much later than it was asked for. */
    static long pollMillis(int crowd, long waitedMillis) {
        return Math.clamp(waitedMillis / 2, POLL_MILLIS, pollMillis(crowd));
    }

    /**
     * If the catalog answers nothing for as long as a command lasts, those that have waited here for half of that time fail with it.
     * They would otherwise learn the same in turn, or all flood the log.
     */
    Outcome pass(Supplier<Outcome> command) {
        if (!awaitRoom(clock.getAsLong())) {
            return new Outcome.NotSaved("the catalog has not answered the requests ahead of this one");
        }
        try {
            long answersBefore = answers.get();
            long startNanos = clock.getAsLong();
            Outcome outcome = command.get();
            if (!(outcome instanceof Outcome.NotSaved || outcome instanceof Outcome.Unknown)) {
                answers.incrementAndGet();
            } else if (answers.get() == answersBefore) {
                long halfWayNanos = startNanos + (clock.getAsLong() - startNanos) / 2;
                failsBeforeNanos.updateAndGet(known -> known - halfWayNanos > 0 ? known : halfWayNanos);
            }
            return outcome;
        } finally {
            room.release();
        }
    }

    private boolean awaitRoom(long sinceNanos) {
        waiters.incrementAndGet();
        try {
            while (true) {
                boolean hasRoom = room.tryAcquire(pollMillis(waiters.get()), TimeUnit.MILLISECONDS);
                if (sinceNanos - failsBeforeNanos.get() < 0) {
                    room.release(hasRoom ? 1 : 0);
                    return false;
                }
                if (hasRoom) {
                    return true;
                }
                Cancellation.checkBeforeWaiting();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            waiters.decrementAndGet();
        }
    }
}
