package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.Arrays;
import java.util.Collection;

/** When a node counts as slow. It is judged by its peers on the same job, so a busy cluster blames nobody. */
record Pace(double nanosPerWeight, long now) {
    private static final double UNMEASURED_NANOS_PER_WEIGHT = 20;
    private static final double TOLERANCE = 1.5;

    /** Covers a round trip, a turn on the processor and a young collection. */
    private static final long SLACK = 8 * MILLISECOND;

    static Pace of(Collection<Assignee> assignees, long now) {
        double[] paces = new double[assignees.size()];
        int count = 0;
        for (Assignee assignee : assignees) {
            if (!Double.isNaN(assignee.nanosPerWeight())) {
                paces[count++] = assignee.nanosPerWeight();
            }
        }
        Arrays.sort(paces, 0, count);
        return new Pace(count == 0 ? UNMEASURED_NANOS_PER_WEIGHT : paces[(count - 1) / 2], now);
    }

    boolean isOverdue(Assignee assignee) {
        return !assignee.owed.isEmpty() && now > assignee.dueAt(TOLERANCE * nanosPerWeight) + SLACK + now / 8;
    }
}
