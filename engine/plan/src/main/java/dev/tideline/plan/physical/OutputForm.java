package dev.tideline.plan.physical;

import dev.tideline.plan.Plan;

/** What workers do to a stage's rows before an exchange, so that fewer of them travel. */
public sealed interface OutputForm {
    /** Plain rows, of which nobody needs more than the limit. */
    record Rows(long limit) implements OutputForm {
        public static final Rows ALL = new Rows(Long.MAX_VALUE);
    }

    /** Each group's keys, and then the partial states of its aggregates. */
    record Partials(Plan.Grouped grouping) implements OutputForm {}

    /** Partial states that are already made, and only need merging. */
    record States(Plan.Grouped grouping) implements OutputForm {}

    /** Only the rows that could be within the sort's limit. */
    record Top(Plan.Sort sort) implements OutputForm {}

    /**
     * Only the rows whose number or rank in their partition could be within the limit.
     *
     * @param window has one call, which is that number or rank
     */
    record TopPerKey(Plan.Window window, long limit) implements OutputForm {}

    /** So many rows at random, from only some of the splits, to find the bounds of ranges. */
    record Sample(int rows) implements OutputForm {}
}
