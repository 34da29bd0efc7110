package dev.tideline.dataflow.worker;

import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.plan.physical.OutputForm;

/** When a {@link Driver}'s attempts merge their rows into groups, going by what its earlier ones gave. */
final class MergePolicy {
    /** An attempt's own table of groups is worth setting up for this many rows, if each group gets a good many. */
    private static final long LEAST_ROWS_MERGED_AT_ONCE = 1 << 15;

    private static final int LEAST_ROWS_PER_GROUP = 64;
    private static final int LEAST_ROWS_PER_GROUP_OF_PRODUCTS = 512;
    private static final int FEW_GROUPS = 4096;
    private static final int MAX_CACHED_ROWS = 1 << 16;

    private boolean rowsFarOutnumberGroups;

    /** Of any draft so far. */
    private long mostGroups;

    /** How many rows the last task that gave any gave for each that it scanned. */
    private double yieldPerRow;

    /** Whether the attempt merges each batch into groups of its own as it comes, so that the same few arrays serve every batch. */
    boolean mergesAtOnce(Task task, OutputSpec output) {
        // A bundle's own groups are cheap to make if they are few, and small enough to keep.
        boolean expectsFew =
                mostGroups == 0 ? output.route() instanceof OutputSpec.Route.Send : mostGroups <= FEW_GROUPS;
        return output.form() instanceof OutputForm.Partials
                && (rowsFarOutnumberGroups || (expectsFew && !task.bundled().isEmpty()));
    }

    /** Whether the task's rows would have left the processor's cache by the time that the draft merged them. */
    boolean outgrowsCache(Task task, OutputSpec output) {
        return output.form() instanceof OutputForm.Partials
                && !mergesAtOnce(task, output)
                && yieldPerRow * task.work().weight() > MAX_CACHED_ROWS;
    }

    void note(Task task, OutputSpec output, boolean joins, long rowsGiven, long groupsInDraft) {
        long weight = task.work().weight();
        // A join makes arrays for all the rows that it is given, however few of them leave it.
        rowsFarOutnumberGroups = (joins ? weight : rowsGiven)
                >= Math.max(LEAST_ROWS_MERGED_AT_ONCE, leastRowsPerGroup(output) * groupsInDraft);
        mostGroups = Math.max(mostGroups, groupsInDraft);
        yieldPerRow = rowsGiven == 0 ? yieldPerRow : (double) rowsGiven / Math.max(1, weight);
    }

    private static int leastRowsPerGroup(OutputSpec output) {
        return output.form() instanceof OutputForm.Partials(var grouping)
                        && grouping.calls().stream()
                                .anyMatch(call -> call.function().sumsProducts())
                ? LEAST_ROWS_PER_GROUP_OF_PRODUCTS
                : LEAST_ROWS_PER_GROUP;
    }
}
