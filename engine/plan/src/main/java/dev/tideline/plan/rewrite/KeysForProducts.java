package dev.tideline.plan.rewrite;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;

/**
 * An equality that can fail stays above a subquery that may be its guard, which leaves the tables that it joins a
 * cross product. Once the subquery has moved down to the table that it tests, the equality can be their key after all.
 */
final class KeysForProducts {
    private KeysForProducts() {}

    static Plan apply(Plan plan, Bounds bounds) {
        if (!(plan instanceof Plan.Filter) || !isProduct(plan)) {
            return plan;
        }
        Plan pushed = new PushFilters(bounds).apply(plan);
        return isProduct(pushed) ? plan : pushed;
    }

    private static boolean isProduct(Plan plan) {
        return Plans.isRowByRow(plan)
                ? isProduct(plan.inputs().getFirst())
                : plan instanceof Plan.Join join
                        && join.kind() == JoinKind.INNER
                        && join.keys().isEmpty();
    }
}
