package dev.tideline.sql.bind;

import dev.tideline.plan.ListedOrder;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.rewrite.TieBreakers;
import java.util.List;

/**
 * A LIMIT may choose different rows each time it runs, and a window may number ties differently. Before a plan is used in two places, every
 * such choice is settled by breaking all ties, so that both places see the same rows.
 */
public final class Repeatable {
    private Repeatable() {}

    /** Only a sort by depth ends a recursion, so one that is beneath a LIMIT must come to count its depth. */
    static Plan of(Binding binding, Plan plan) {
        binding.naturalOrders().needBeneathLimits(plan);
        return of(plan);
    }

    /** What is settled already stays the very same object. */
    public static Plan of(Plan plan) {
        return Plans.transformUp(plan, Repeatable::settledOnce);
    }

    private static Plan settledOnce(Plan step) {
        Plan settled = settled(step);
        return settled.equals(step) ? step : settled;
    }

    private static Plan settled(Plan step) {
        return switch (step) {
            case Plan.Sort sort when sort.limit() != Plan.Sort.ALL -> ordered(sort, sort.limit());
            // Only a window that sorts by all its columns is known to be repeatable.
            case Plan.Window window -> window.withoutTies();
            case Plan.Limit limit ->
                new Plan.Limit(
                        ordered(limit.input(), Ordering.rowsNeeded(limit.offset(), limit.count())),
                        limit.offset(),
                        limit.count());
            default -> step;
        };
    }

    /** Keeps any order that the rows have, and breaks its ties. */
    private static Plan ordered(Plan plan, long rowsNeeded) {
        return switch (plan) {
            case Plan.Project _ -> Plans.mapInputs(plan, input -> ordered(input, rowsNeeded));
            case Plan.Filter _
            when Plans.isSorted(plan) || ListedOrder.holdsFor(plan) ->
                Plans.mapInputs(plan, input -> ordered(input, Plan.Sort.ALL));
            case Plan.Limit _ -> plan;
            case Plan.Rows listed when ListedOrder.holdsFor(listed) -> ordered(ListedOrder.asSort(listed), rowsNeeded);
            case Plan.Sort sort ->
                TieBreakers.settle(new Plan.Sort(sort.input(), sort.keys(), Math.min(sort.limit(), rowsNeeded)));
            default -> Plans.width(plan) == 0 ? plan : ordered(new Plan.Sort(plan, List.of(), rowsNeeded), rowsNeeded);
        };
    }
}
