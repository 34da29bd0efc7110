package dev.tideline.catalog.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntPredicate;

/**
 * How long a leader stays before it yields to complaints. If one after another is found slow, it is the work that makes
 * them so, and each change only adds to it.
 */
final class Reigns {
    private static final Duration USUAL = Duration.ofSeconds(5);
    private static final Duration MEMORY = Duration.ofMinutes(5);
    private static final int MOST_DOUBLINGS = 5;

    /** A leader that hands over has seldom heard yet who else turned slow with it. */
    private static final Duration PROBATION = Duration.ofSeconds(2);

    /** While a leader keeps the lead through a brief trouble. */
    record Protection(long fromNanos, long untilNanos) {
        boolean covers(long nanos) {
            return nanos - fromNanos >= 0 && nanos - untilNanos < 0;
        }
    }

    /** When the lead lately left a node that was up. */
    private final Deque<Long> changes = new ArrayDeque<>();

    private int lastLeader = -1;
    private long beganNanos;
    private boolean isOnProbation;

    void note(int leader, IntPredicate isUp, long nowNanos) {
        if (leader != lastLeader) {
            // Never two in a row, so that the lead cannot go round and round.
            isOnProbation =
                    isUp.test(lastLeader) && nowNanos - beganNanos >= shortest().toNanos();
            beganNanos = nowNanos;
            if (isUp.test(lastLeader)) {
                changes.add(nowNanos);
            }
        }
        lastLeader = leader;
        changes.removeIf(nanos -> nowNanos - nanos > MEMORY.toNanos());
    }

    /** Of the last leader that was noted. */
    Protection protection() {
        return new Protection(
                beganNanos + (isOnProbation ? PROBATION.toNanos() : 0),
                beganNanos + shortest().toNanos());
    }

    Duration shortest() {
        return USUAL.multipliedBy(1L << Math.clamp(changes.size() - 1, 0, MOST_DOUBLINGS));
    }
}
