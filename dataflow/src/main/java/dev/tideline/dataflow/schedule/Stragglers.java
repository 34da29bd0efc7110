package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.Collection;
import java.util.function.Consumer;

/**
 * When a late node's work is also given to others. Being late is not enough: every node is, when a job
 * ends in a long step that the {@link Pace} of its scans did not foretell. So the node must also have
 * gone silent, or have been left behind by most of its peers.
 */
final class Stragglers {
    /** Covers a round trip, a turn on the processor and a young collection. */
    private static final long SLACK = 8 * MILLISECOND;

    /** An answer this recent is still news, once a job is old enough not to mind the wait. */
    private static final long MOST_PING_AGE = 50 * MILLISECOND;

    private static final long NOT_YET = Long.MAX_VALUE;

    private final Switchboard switchboard;
    private long mostFinishedAt = NOT_YET;

    Stragglers(Switchboard switchboard) {
        this.switchboard = switchboard;
    }

    /** While first attempts remain and nodes are busy with them, nobody is free to redo anything. */
    void find(Collection<Assignee> assignees, boolean allHandedOut, long now, Consumer<Assignee> found) {
        Pace pace = Pace.of(assignees, now);
        mostFinishedAt = mostHaveFinished(assignees) ? Math.min(mostFinishedAt, now) : NOT_YET;
        for (Assignee assignee : assignees) {
            if (assignee.straggling || !pace.isLate(assignee)) {
                assignee.pingedAt = NOT_YET;
            } else if (isSilent(assignee, pace) && (allHandedOut || mostFinishedAt != NOT_YET)
                    || isLeftBehind(assignee, pace)) {
                found.accept(assignee);
            }
        }
    }

    private boolean isSilent(Assignee assignee, Pace pace) {
        if (assignee.pingedAt == NOT_YET || switchboard.suspicion().hasAnswered(assignee.node, assignee.ping)) {
            assignee.pingedAt = pace.now();
            assignee.ping =
                    switchboard.suspicion().pingUnlessWithin(assignee.node, Math.min(pace.now() / 4, MOST_PING_AGE));
        }
        return pace.now() - assignee.pingedAt > SLACK + pace.patience();
    }

    private boolean isLeftBehind(Assignee assignee, Pace pace) {
        double grace = assignee.hasBarelyBegun() ? 0 : 3 * pace.patience();
        return pace.now() - Math.max(mostFinishedAt, pace.dueAt(assignee)) > SLACK + grace;
    }

    /** With only one or two at work there is nobody to compare with, and another attempt costs little. */
    private static boolean mostHaveFinished(Collection<Assignee> assignees) {
        int started = 0;
        int finished = 0;
        for (Assignee assignee : assignees) {
            started += assignee.sequence > 0 ? 1 : 0;
            finished += assignee.sequence > 0 && assignee.owed.isEmpty() ? 1 : 0;
        }
        return started <= 2 || 2 * finished > started;
    }
}
