package dev.tideline.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides whose work ends when the heap is full. Nobody can say what a thread holds, but only what it has allocated. So
 * all work pauses here, the greediest is thrown away, and the rest goes on as soon as a collection shows room again.
 * Tasks that can be redone go first, since that costs only time, whereas a query that has sent rows may be lost with its work.
 */
final class Suspects {
    private static final class Suspect {
        final long allocatedBytes;
        final boolean canBeRedone;
        boolean blamed;

        Suspect(long allocatedBytes, boolean canBeRedone) {
            this.canBeRedone = canBeRedone;
            this.allocatedBytes = allocatedBytes;
        }
    }

    /** Little would be gained by throwing away a task that has allocated less than this part of what is greedy. */
    private static final int SLIGHT_SHARE = 8;

    private static final long LOOK_MILLIS = 5;
    private static final long HALVING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final long greedyBytes;
    private final BooleanSupplier tryToRecover;
    private final List<Suspect> paused = new ArrayList<>();
    private long pausedAt;
    private long judgeAt;

    /**
     * @param greedyBytes work that has allocated this much is blamed at once
     * @param tryToRecover collects garbage, and ends the shortage if there is room
     */
    Suspects(long greedyBytes, BooleanSupplier tryToRecover) {
        this.greedyBytes = greedyBytes;
        this.tryToRecover = tryToRecover;
    }

    /** Returns true once the shortage is over, or false if the caller is to blame for it. */
    synchronized boolean awaitVerdict(
            long allocatedBytes, boolean canBeRedone, BooleanSupplier isShort, Cancellation.Signal signal) {
        if (paused.isEmpty()) {
            pausedAt = System.nanoTime();
            judgeAt = pausedAt;
        }
        Suspect caller = new Suspect(allocatedBytes, canBeRedone);
        paused.add(caller);
        try {
            while (isShort.getAsBoolean() && !caller.blamed) {
                signal.throwIfCancelled();
                if (System.nanoTime() - judgeAt >= 0) {
                    judge();
                } else {
                    wait(LOOK_MILLIS);
                }
            }
            return !caller.blamed;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The query was cancelled.");
        } finally {
            paused.remove(caller);
        }
    }

    private void judge() {
        long startedAt = System.nanoTime();
        boolean recovered = tryToRecover.getAsBoolean();
        long now = System.nanoTime();
        if (!recovered) {
            // The culprit may still be on its way here, so modest work is blamed only if the shortage drags on.
            long leastBytes = greedyBytes >> Math.min((now - pausedAt) / HALVING_NANOS, Long.SIZE - 1);
            List<Suspect> tasks = paused.stream()
                    .filter(suspect -> suspect.canBeRedone && suspect.allocatedBytes >= greedyBytes / SLIGHT_SHARE)
                    .toList();
            if (tasks.isEmpty()) {
                blameGreediest(paused, leastBytes);
            } else {
                blameGreediest(tasks, leastBytes / 2);
            }
        }
        // The blamed need time to let go, and the node's other threads must have half of it.
        judgeAt = now + Math.max(now - startedAt, TimeUnit.MILLISECONDS.toNanos(2 * LOOK_MILLIS));
        notifyAll();
    }

    private static void blameGreediest(List<Suspect> suspects, long leastBytes) {
        long mostBytes = suspects.stream()
                .mapToLong(suspect -> suspect.allocatedBytes)
                .max()
                .orElseThrow();
        suspects.forEach(suspect -> suspect.blamed |= suspect.allocatedBytes >= Math.max(leastBytes, mostBytes / 2));
    }
}
