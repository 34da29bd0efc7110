package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.Collection;
import java.util.function.Consumer;

/**
 * When a late node's work is also given to others. Being late is not enough: every node is, when a job
 * ends in a long step that the {@link Lateness} of its scans did not foretell. So the node must also have
 * gone silent, or have been left behind by most of its peers.
 */
final class Stragglers {
    /** Covers a round trip, a turn on the processor and a young collection. */
    private static final long SLACK = 8 * MILLISECOND;

    /** An answer this recent is still news, once a job is old enough not to mind the wait. */
    private static final long MOST_PING_AGE = 50 * MILLISECOND;

    /** In a younger job every node is soon due anyway, and the pings would only cost time. */
    private static final long LEAST_AGE_TO_ASK_EARLY = 40 * MILLISECOND;

    private static final long NOT_YET = Long.MAX_VALUE;

    private final JobRegistry jobRegistry;
    private final long[] weights;
    private final StageScheduler.Client client;
    private long mostFinishedAt = NOT_YET;

    Stragglers(JobRegistry jobRegistry, long[] weights, StageScheduler.Client client) {
        this.client = client;
        this.weights = weights;
        this.jobRegistry = jobRegistry;
    }

    /** While first attempts remain and nodes are busy with them, nobody is free to redo anything. */
    void find(Collection<NodeProgress> assignees, boolean allHandedOut, long now, Consumer<NodeProgress> found) {
        Lateness lateness = Lateness.of(assignees, now);
        mostFinishedAt = mostHaveFinished(assignees) ? Math.min(mostFinishedAt, now) : NOT_YET;
        for (NodeProgress nodeProgress : assignees) {
            boolean isLate = lateness.isLate(nodeProgress);
            if (nodeProgress.straggling || !isLate && !isAwaited(nodeProgress, now)) {
                nodeProgress.pingedAt = NOT_YET;
            } else if (isSilent(nodeProgress, lateness) && (allHandedOut || mostFinishedAt != NOT_YET)
                    || isLate && isLeftBehind(nodeProgress, lateness, assignees)) {
                found.accept(nodeProgress);
            }
        }
    }

    /** With a large portion it may not be due for long. But if it is silent, idle nodes need not wait for that. */
    private boolean isAwaited(NodeProgress nodeProgress, long now) {
        return now > LEAST_AGE_TO_ASK_EARLY && mostFinishedAt != NOT_YET && !nodeProgress.owed.isEmpty();
    }

    private boolean isSilent(NodeProgress nodeProgress, Lateness lateness) {
        if (nodeProgress.pingedAt == NOT_YET
                || jobRegistry.suspicion().hasAnswered(nodeProgress.node, nodeProgress.ping)) {
            nodeProgress.pingedAt = lateness.now();
            nodeProgress.ping = jobRegistry
                    .suspicion()
                    .pingUnlessWithin(
                            nodeProgress.node, Math.min(lateness.now() / 4, MOST_PING_AGE), client.queryAgeNanos());
        }
        return lateness.now() - nodeProgress.pingedAt
                > slack() + Math.min(lateness.patience(), nanosToRedo(nodeProgress, lateness));
    }

    /**
     * The others wait for it no longer than it would take them to redo what it owes, which in a long job is little. They
     * do not wait at all if it was due long before they finished, and they were on time themselves.
     */
    private boolean isLeftBehind(NodeProgress nodeProgress, Lateness lateness, Collection<NodeProgress> assignees) {
        if (mostFinishedAt == NOT_YET) {
            return false;
        }
        double grace = nodeProgress.hasBarelyBegun()
                ? 0
                : Math.min(3 * lateness.patience(), nanosToRedo(nodeProgress, lateness));
        long dueAt = lateness.dueAt(nodeProgress);
        long[] peersDueAt = assignees.stream()
                .filter(peer -> peer.sequence > 0 && peer.owed.isEmpty())
                .mapToLong(lateness::dueAt)
                .sorted()
                .toArray();
        long peersOverdue = peersDueAt.length == 0
                ? lateness.now()
                : Math.max(0, mostFinishedAt - peersDueAt[peersDueAt.length / 2]);
        return lateness.now() - Math.max(mostFinishedAt, dueAt) > slack() + grace
                || lateness.now() - dueAt > 2 * (slack() + grace + peersOverdue);
    }

    private long slack() {
        return Math.max(SLACK, client.leastPatienceNanos());
    }

    private double nanosToRedo(NodeProgress nodeProgress, Lateness lateness) {
        return lateness.nanosToRedo(
                nodeProgress.owed.stream().mapToLong(split -> weights[split]).sum());
    }

    /** With only one or two at work there is nobody to compare with, and another attempt costs little. */
    private static boolean mostHaveFinished(Collection<NodeProgress> assignees) {
        int started = 0;
        int finished = 0;
        for (NodeProgress nodeProgress : assignees) {
            started += nodeProgress.sequence > 0 ? 1 : 0;
            finished += nodeProgress.sequence > 0 && nodeProgress.owed.isEmpty() ? 1 : 0;
        }
        return started <= 2 || 2 * finished > started;
    }
}
