package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.host.Tempo;
import java.util.Arrays;
import java.util.Collection;

/**
 * The policy for slow nodes, as pure functions of one moment of a job. A node is judged by its peers on that job, so a busy
 * cluster blames nobody. Being late is not enough for a hedge: every node is, when a job ends in a long step that its scans
 * did not foretell. The node must also have gone silent, or have been left behind by most of its peers.
 *
 * @param nanosPerWeight the median node's pace
 * @param rivals how much other work waits for the mean node's cores
 * @param now on the job's own clock, and so also its age
 */
record Lateness(double nanosPerWeight, double rivals, long now) {
    static final long NOT_YET = Long.MAX_VALUE;

    private static final double UNMEASURED_NANOS_PER_WEIGHT = 20;
    private static final double TOLERANCE = 1.5;
    private static final double CRAWLING = 2;
    private static final long LEAST_CRAWLING_NANOS = 50 * MILLISECOND;
    private static final double MAX_PATIENCE = 6;
    private static final long LEAST_FAILING_NANOS = 50 * MILLISECOND;
    private static final long LONG_PAUSE = 400 * MILLISECOND;
    private static final int AGE_PER_WAIT_FOR_HOME = 10;
    private static final int AGE_PER_WAIT_FOR_HOLDER = 24;

    static Lateness of(Collection<NodeProgress> assignees, long now) {
        double[] paces = new double[assignees.size()];
        int count = 0;
        double rivals = 0;
        boolean haveMostFinished = haveMostFinished(assignees);
        for (NodeProgress node : assignees) {
            if (!node.hasBarelyBegun()) {
                paces[count++] = haveMostFinished ? node.nanosPerWeight() : node.nanosPerWeightAsOf(now);
                rivals += node.rivals;
            }
        }
        Arrays.sort(paces, 0, count);
        return new Lateness(
                count == 0 ? UNMEASURED_NANOS_PER_WEIGHT : paces[(count - 1) / 2], rivals / Math.max(1, count), now);
    }

    /** The best pace of any node, or else the usual one. That node waited least, so this is about what the work itself takes. */
    private double quickestNanosPerWeight(Collection<NodeProgress> assignees) {
        return assignees.stream()
                .filter(NodeProgress::hasFinished)
                .filter(node -> !node.hasBarelyBegun())
                .mapToDouble(NodeProgress::nanosPerWeight)
                .reduce(nanosPerWeight, Math::min);
    }

    /** For how much of the job's age the usual node has only waited. */
    long usualWait(Collection<NodeProgress> assignees) {
        return nanosPerWeight == 0 ? 0 : (long) (now * (1 - quickestNanosPerWeight(assignees) / nanosPerWeight));
    }

    /** Whether, in a short job among many cells, so much is done again for less than it would cost to ask its node about it. */
    boolean isTooLittleToAskAbout(long weight, Collection<NodeProgress> assignees, Tempo tempo) {
        return tempo == Tempo.MANY_CELLS
                && now < tempo.longestUnjudgedNanos()
                && weight * quickestNanosPerWeight(assignees) < 2.0 * tempo.portionNanos();
    }

    /** With only one or two at work there is nobody to compare with, and another attempt costs little. */
    static boolean haveMostFinished(Collection<NodeProgress> assignees) {
        int started = 0;
        int finished = 0;
        for (NodeProgress node : assignees) {
            started += node.sequence > 0 ? 1 : 0;
            finished += node.hasFinished() ? 1 : 0;
        }
        return started <= 2 || 2 * finished > started;
    }

    /** Whether a node whose work others have now done was so late that what it holds is unlikely to be served. */
    static boolean isFailing(long lateNanos, boolean isStandingStill, long excusedNanos, long queryAgeNanos) {
        long excused = isStandingStill ? LONG_PAUSE : Math.max(LEAST_FAILING_NANOS, excusedNanos);
        return lateNanos > excused + queryAgeNanos / AGE_PER_WAIT_FOR_HOLDER;
    }

    long dueAt(NodeProgress node) {
        return node.dueAt(TOLERANCE * nanosPerWeight);
    }

    boolean isCrawling(NodeProgress node) {
        return now - node.dueAt(CRAWLING * nanosPerWeight) > LEAST_CRAWLING_NANOS;
    }

    boolean isLate(NodeProgress node, long byNanos) {
        return !node.owed.isEmpty() && now > dueAt(node) + byNanos;
    }

    /** A shard can move only with all that its home has made, which is worth a wait in proportion to the query's age. */
    boolean isTooLateForAHome(NodeProgress home, long excusedNanos, long queryAgeNanos) {
        return now - dueAt(home) > Math.max(LEAST_FAILING_NANOS, excusedNanos) + queryAgeNanos / AGE_PER_WAIT_FOR_HOME;
    }

    boolean isSilent(NodeProgress node, long owedWeight, long slack) {
        return now - node.pingedAt > slack + Math.min(patience(), nanosToRedo(owedWeight));
    }

    /**
     * The others wait for it no longer than it would take them to redo what it owes, which in a long job is little. They
     * do not wait at all if it was due long before they finished, and they were on time themselves.
     */
    boolean isLeftBehind(
            NodeProgress node, long owedWeight, Collection<NodeProgress> assignees, long mostFinishedAt, long slack) {
        if (mostFinishedAt == NOT_YET) {
            return false;
        }
        double grace = node.hasBarelyBegun() ? 0 : Math.min(3 * patience(), nanosToRedo(owedWeight));
        long dueAt = dueAt(node);
        long[] peersDueAt = assignees.stream()
                .filter(NodeProgress::hasFinished)
                .mapToLong(this::dueAt)
                .sorted()
                .toArray();
        long peersOverdue =
                peersDueAt.length == 0 ? now : Math.max(0, mostFinishedAt - peersDueAt[peersDueAt.length / 2]);
        return now - Math.max(mostFinishedAt, dueAt) > slack + grace
                || now - dueAt > 2 * (slack + grace + peersOverdue);
    }

    /** About as long as redoing a node's share would take. When other queries want the cores, a redo costs them too. */
    private double patience() {
        return now * Math.min(1 + rivals, MAX_PATIENCE) / 8;
    }

    /** Shared among the other replicas of the splits, and dearer when other queries want the cores. */
    private double nanosToRedo(long weight) {
        return weight * nanosPerWeight * Math.min(1 + rivals, MAX_PATIENCE) / 3;
    }
}
