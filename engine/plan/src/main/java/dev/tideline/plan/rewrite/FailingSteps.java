package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import java.util.IdentityHashMap;
import java.util.Map;

/** Which steps of a plan may raise an error in a value, for all that the statistics say. */
final class FailingSteps {
    private final Bounds bounds;
    private final Map<Plan, Boolean> known = new IdentityHashMap<>();

    FailingSteps(Bounds bounds) {
        this.bounds = bounds;
    }

    boolean of(Plan input, Expression expression) {
        return expression instanceof Expression.Call && bounds.mayFail(input, expression);
    }

    boolean at(Plan step) {
        return bounds.mayFail(step);
    }

    /** At the step or beneath it. */
    boolean within(Plan step) {
        Boolean fails = known.get(step);
        if (fails == null) {
            fails = at(step);
            for (Plan input : step.inputs()) {
                fails = fails || within(input);
            }
            known.put(step, fails);
        }
        return fails;
    }

    /** For a copy of rows that the query reads anyway, whose errors are not to be avoided. */
    Plan excuse(Plan copy) {
        known.put(copy, false);
        return copy;
    }
}
