package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Work stealing at the end of a job. Portions are large, so that a pause of the coordinator idles nobody, and so a node
 * that loses speed is left with a long queue. Asking for part of it back wastes nothing, as a hedge would.
 */
record Recalls(Outbox post, JobId job, Attempts attempts, RangeAffinity affinity, Tempo tempo) {
    /** A younger job's portions hardly outlast the messages. */
    private static final long LEAST_JOB_AGE = 40 * MILLISECOND;

    /** A question or its answer may be lost. */
    private static final long ASK_AGAIN = 500 * MILLISECOND;

    /** For each idle node, asks one of those with most left for half of it. */
    void forIdle(List<Integer> idle, long now) {
        if (now < Math.max(LEAST_JOB_AGE, attempts.excusedNanos()) || idle.isEmpty()) {
            return;
        }
        Lateness lateness = Lateness.of(attempts.assignees(), now);
        BiPredicate<NodeProgress, Integer> wanted =
                (owner, split) -> attempts.replicas(split).stream().anyMatch(idle::contains)
                        && affinity.isWorthMoving(split, owner.remainingWeight());
        attempts.assignees().stream()
                .filter(node -> !node.straggling && node.remainingWeight() > 0 && now >= node.recallableAt)
                .filter(node -> tempo == Tempo.ONE_CELL || isWorthAsking(node, lateness))
                .filter(node -> node.owed.stream().anyMatch(split -> wanted.test(node, split)))
                .sorted(Comparator.comparingLong(NodeProgress::remainingWeight).reversed())
                .limit(idle.size())
                .forEach(node -> {
                    node.recallableAt = now + ASK_AGAIN;
                    int[] owed = node.owed.stream()
                            .filter(split -> wanted.test(node, split))
                            .toArray();
                    post.send(node.node, new Message.Recall(job, owed, false));
                });
    }

    /** Among many cells, what is moved must outlast the two round trips that move it. A node always keeps one split. */
    private boolean isWorthAsking(NodeProgress node, Lateness lateness) {
        if (node.owed.cardinality() <= 1
                || lateness.isTooLittleToAskAbout(node.remainingWeight(), attempts.assignees(), tempo)) {
            return false;
        }
        if (lateness.isLate(node, tempo.slackNanos())) {
            return true;
        }
        double pace = node.hasBarelyBegun() ? lateness.nanosPerWeight() : node.nanosPerWeight();
        // In a crowd, a node that has finished this job is not idle, and the others are mostly waiting their turn.
        return tempo != Tempo.CROWDED
                && Lateness.haveMostFinished(attempts.assignees())
                && node.remainingWeight() * pace >= 2.0 * tempo.portionNanos();
    }

    /** Others now have its splits too. Should it come back to life, it had better not race them. */
    void fromStraggler(NodeProgress straggler, long now) {
        int[] covered = straggler.owed.stream()
                .filter(split -> attempts.isOwedBy(split, other -> !other.straggling))
                .toArray();
        if (now >= LEAST_JOB_AGE
                && covered.length > 0
                && !Lateness.of(attempts.assignees(), now)
                        .isTooLittleToAskAbout(attempts.weightOwedBy(straggler), attempts.assignees(), tempo)) {
            post.send(straggler.node, new Message.Recall(job, covered, true));
        }
    }

    /** One that had nothing to give is left alone for a while. */
    void answered(NodeProgress node, boolean gaveAny, long now) {
        node.recallableAt = gaveAny ? now : now + now / 16;
    }
}
