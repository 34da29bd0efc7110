package dev.tideline.server.resume;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.source.FileSource;

/** How a second run of a read, on the same snapshot but perhaps by another plan, compares with the first. */
public enum Recurrence {
    /** It gives the same rows. If they are sorted, ties may come in another order. */
    SAME_ROWS,
    /** It gives as many rows, out of the same larger set: the query ends in a LIMIT with no order. */
    SAME_COUNT,
    /** It may give another answer, and is of use only if it begins with the rows that were delivered. */
    MAYBE_SAME_START,
    /** It may give another answer, and is of use only if it holds the rows that were delivered. */
    MAYBE_SAME_ROWS;

    /** Whether a second run is sure to complete what the first began. */
    public boolean isSure() {
        return this == SAME_ROWS || this == SAME_COUNT;
    }

    /** Of a plan that is not yet rewritten, so that each LIMIT in it is the user's */
    public static Recurrence of(Plan bound, boolean readsSystemTables) {
        Plan plan = Plans.transformUp(bound, Recurrence::settledIfTiesAreAlike);
        boolean hasFixedValues = !readsSystemTables && !readsFiles(plan) && !choosesAmongEquals(plan);
        if (hasFixedValues && Plans.hasOneAnswer(plan)) {
            return SAME_ROWS;
        }
        if (Plans.isSorted(plan)) {
            return MAYBE_SAME_START;
        }
        Plan top = plan;
        while (top instanceof Plan.Project) {
            top = top.inputs().getFirst();
        }
        return hasFixedValues && top instanceof Plan.Limit limit && Plans.hasOneAnswer(limit.input())
                ? SAME_COUNT
                : MAYBE_SAME_ROWS;
    }

    /** It cannot matter which of a row's copies gets which number. That is how random() tells them apart. */
    private static Plan settledIfTiesAreAlike(Plan step) {
        return step instanceof Plan.Window window
                        && window.partition().containsAll(Plans.positions(0, Plans.width(window.input())))
                ? window.withoutTies()
                : step;
    }

    /** A second run lists them again, and may find others. */
    private static boolean readsFiles(Plan plan) {
        return (plan instanceof Plan.Scan scan && scan.source() instanceof FileSource)
                || plan.inputs().stream().anyMatch(Recurrence::readsFiles);
    }

    /** Either zero may stand for a group, as may '1 day' or '24 hours'. They are one answer, but not the same bytes. */
    private static boolean choosesAmongEquals(Plan plan) {
        boolean merges = switch (plan) {
            case Plan.Leaf _, Plan.Filter _, Plan.Project _, Plan.Sort _, Plan.Limit _, Plan.Join _, Plan.Union _ ->
                false;
            default -> true;
        };
        return (merges && plan.columns().stream().map(Column::type).anyMatch(Recurrence::hasEqualsThatPrintApart))
                || plan.inputs().stream().anyMatch(Recurrence::choosesAmongEquals);
    }

    private static boolean hasEqualsThatPrintApart(Type type) {
        return !type.element().isItsOwnKey() || type.element().layout() == Type.Layout.DOUBLE;
    }
}
