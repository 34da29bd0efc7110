package dev.tideline.dataflow.worker;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.operators.state.Crew;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Lets one thread at a time lead some work, while those that wait for it take its chores. Thread-safe. */
final class WaitingCrew implements Crew {
    /** One call's chores. Guarded by the crew. */
    private static final class Round {
        final IntConsumer chore;
        int untaken;
        int running;

        @Nullable
        Throwable failure;

        Round(int count, IntConsumer chore) {
            this.untaken = count;
            this.chore = chore;
        }
    }

    // Guarded by this. A chore may have chores of its own, and those go first.
    private final ArrayDeque<Round> open = new ArrayDeque<>();
    private boolean hasLeader;

    /** Helps whoever leads until that has ended, and then leads. So the work should first see whether it is still needed. */
    void lead(Runnable work) {
        helpUntil(this::takeTheLead);
        try {
            work.run();
        } finally {
            synchronized (this) {
                hasLeader = false;
                notifyAll();
            }
        }
    }

    @Override
    public void runAll(int count, IntConsumer chore) {
        if (count <= 1) {
            ALONE.runAll(count, chore);
            return;
        }
        Round round = new Round(count, chore);
        synchronized (this) {
            open.push(round);
            notifyAll();
        }
        helpUntil(() -> round.untaken == 0 && round.running == 0);
        if (round.failure instanceof RuntimeException failure) {
            throw failure;
        }
        if (round.failure instanceof Error failure) {
            throw failure;
        }
    }

    private boolean takeTheLead() {
        boolean wasFree = !hasLeader;
        hasLeader = true;
        return wasFree;
    }

    /** @param isDone is asked under the lock */
    private void helpUntil(BooleanSupplier isDone) {
        while (true) {
            Round round;
            int number;
            synchronized (this) {
                while (true) {
                    if (isDone.getAsBoolean()) {
                        return;
                    }
                    if (!open.isEmpty()) {
                        break;
                    }
                    await();
                }
                round = open.getFirst();
                number = --round.untaken;
                round.running++;
                if (number == 0) {
                    open.removeFirst();
                }
            }
            run(round, number);
        }
    }

    /** A failure is the leader's, whoever met it, and the round's other chores are dropped. */
    private void run(Round round, int number) {
        Throwable failure = null;
        try {
            round.chore.accept(number);
        } catch (RuntimeException | Error thrown) {
            failure = thrown;
        }
        synchronized (this) {
            if (failure != null && round.failure == null) {
                round.failure = failure;
                round.untaken = 0;
                open.remove(round);
            }
            if (--round.running == 0 && round.untaken == 0) {
                notifyAll();
            }
        }
    }

    @SuppressWarnings("WaitNotInLoop") // Its caller has the loop.
    private synchronized void await() {
        try {
            wait();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The node is stopping.");
        }
    }
}
