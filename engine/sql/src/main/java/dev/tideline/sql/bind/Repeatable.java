package dev.tideline.sql.bind;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/**
 * A LIMIT may choose different rows each time it runs, and a window may number ties differently. Before a plan is used in two places, every
 * such choice is settled by sorting on all columns, so that both places see the same rows.
 */
public final class Repeatable {
    private Repeatable() {}

    public static Plan of(Plan plan) {
        return Plans.transformUp(plan, step -> switch (step) {
            case Plan.Sort sort when sort.limit() != Plan.Sort.ALL -> ordered(sort, sort.limit());
            case Plan.Window window when !followsSequence(window) -> window.withoutTies();
            case Plan.Limit limit
            when !isSequence(limit.input()) ->
                new Plan.Limit(
                        ordered(limit.input(), Ordering.rowsNeeded(limit.offset(), limit.count())),
                        limit.offset(),
                        limit.count());
            default -> step;
        });
    }

    /** Keeps any order that the rows have, and breaks its ties. */
    private static Plan ordered(Plan plan, long rowsNeeded) {
        return switch (plan) {
            case Plan.Project _ -> Plans.mapInputs(plan, input -> ordered(input, rowsNeeded));
            case Plan.Filter _
            when Plans.isSorted(plan) -> Plans.mapInputs(plan, input -> ordered(input, Plan.Sort.ALL));
            case Plan.Limit _ -> plan;
            case Plan.Sort sort -> {
                List<SortKey> keys = new ArrayList<>(sort.keys());
                for (int column : Plans.positions(0, Plans.width(plan))) {
                    if (keys.stream().noneMatch(key -> key.column() == column)) {
                        keys.add(new SortKey(column, false, false));
                    }
                }
                yield new Plan.Sort(sort.input(), keys, Math.min(sort.limit(), rowsNeeded));
            }
            default -> Plans.width(plan) == 0 ? plan : ordered(new Plan.Sort(plan, List.of(), rowsNeeded), rowsNeeded);
        };
    }

    /**
     * Whether each row is derived from the one before it and from nothing else, as in counting. They then come in
     * one order, and the LIMIT may be all that ends them, which it could not do above a sort.
     */
    private static boolean isSequence(Plan plan) {
        return beneathRowByRow(plan) instanceof Plan.Recursion recursion
                // Any other may move to the workers.
                && (!recursion.distinct() || recursion.isEndless())
                && Plans.hasAtMostOneRow(recursion.seed())
                && beneathRowByRow(recursion.step()) instanceof Plan.WorkTable;
    }

    private static boolean followsSequence(Plan.Window window) {
        return window.sortKeys().isEmpty() && window.input() instanceof Plan.Limit limit && isSequence(limit.input());
    }

    static Plan beneathRowByRow(Plan plan) {
        return Plans.isRowByRow(plan) ? beneathRowByRow(plan.inputs().getFirst()) : plan;
    }
}
