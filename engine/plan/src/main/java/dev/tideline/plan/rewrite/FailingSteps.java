package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.IdentityHashMap;

/** Which steps of a plan may raise an error in a value, for all that the statistics say. */
final class FailingSteps {
    private final Bounds bounds;
    private final IdentityHashMap<Plan, Boolean> known = new IdentityHashMap<>();

    FailingSteps(Bounds bounds) {
        this.bounds = bounds;
    }

    /** At the step or beneath it. */
    boolean within(Plan step) {
        Boolean fails = known.get(step);
        if (fails == null) {
            fails = bounds.mayFail(step);
            for (Plan input : step.inputs()) {
                fails = fails || within(input);
            }
            known.put(step, fails);
        }
        return fails;
    }

    /** Whether its right input has the form of a subquery, and not of a plain view. */
    static boolean isSubquery(Plan.Join join) {
        return !join.kind().keepsRightColumns() || isGrouped(join.right());
    }

    private static boolean isGrouped(Plan plan) {
        return Plans.isRowByRow(plan)
                ? isGrouped(plan.inputs().getFirst())
                : plan instanceof Plan.Window
                        || plan instanceof Plan.Grouped groups
                                && !(groups.input() instanceof Plan.Recursion recursion
                                        && recursion.best().isPresent());
    }
}
