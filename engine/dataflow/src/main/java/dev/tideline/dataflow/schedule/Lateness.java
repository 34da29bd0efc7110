package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.Arrays;
import java.util.Collection;

/** When a node counts as late. It is judged by its peers on the same job, so a busy cluster blames nobody. */
record Lateness(double nanosPerWeight, double rivals, long now) {
    private static final double UNMEASURED_NANOS_PER_WEIGHT = 20;
    private static final double TOLERANCE = 1.5;
    private static final double CRAWLING = 2;
    private static final long LEAST_CRAWLING_NANOS = 50 * MILLISECOND;
    private static final double MOST_PATIENCE = 6;

    static Lateness of(Collection<NodeProgress> assignees, long now) {
        double[] paces = new double[assignees.size()];
        int count = 0;
        double rivals = 0;
        for (NodeProgress nodeProgress : assignees) {
            if (!Double.isNaN(nodeProgress.nanosPerWeight())) {
                paces[count++] = nodeProgress.nanosPerWeight();
                rivals += nodeProgress.rivals;
            }
        }
        Arrays.sort(paces, 0, count);
        return new Lateness(
                count == 0 ? UNMEASURED_NANOS_PER_WEIGHT : paces[(count - 1) / 2], rivals / Math.max(1, count), now);
    }

    /** About as long as redoing a node's share would take. When other queries want the cores, a redo costs them too. */
    double patience() {
        return now * Math.min(1 + rivals, MOST_PATIENCE) / 8;
    }

    /** Shared among the other replicas of the splits, and dearer when other queries want the cores. */
    double nanosToRedo(long weight) {
        return weight * nanosPerWeight * Math.min(1 + rivals, MOST_PATIENCE) / 3;
    }

    long dueAt(NodeProgress nodeProgress) {
        return nodeProgress.dueAt(TOLERANCE * nanosPerWeight);
    }

    boolean isCrawling(NodeProgress nodeProgress) {
        return now - nodeProgress.dueAt(CRAWLING * nanosPerWeight) > LEAST_CRAWLING_NANOS;
    }

    boolean isLate(NodeProgress nodeProgress) {
        return !nodeProgress.owed.isEmpty() && now > dueAt(nodeProgress);
    }
}
