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

    /** When the lead lately left a node that was up. */
    private final Deque<Long> changes = new ArrayDeque<>();

    private int lastLeader = -1;
    private long beganNanos;

    void note(int leader, IntPredicate isUp, long nowNanos) {
        if (leader != lastLeader && isUp.test(lastLeader)) {
            changes.add(nowNanos);
        }
        beganNanos = leader == lastLeader ? beganNanos : nowNanos;
        lastLeader = leader;
        changes.removeIf(nanos -> nowNanos - nanos > MEMORY.toNanos());
    }

    /** From then on, the last leader that was noted may lose the lead for a brief trouble. */
    long protectedUntilNanos() {
        return beganNanos + shortest().toNanos();
    }

    Duration shortest() {
        return USUAL.multipliedBy(1L << Math.clamp(changes.size() - 1, 0, MOST_DOUBLINGS));
    }
}
