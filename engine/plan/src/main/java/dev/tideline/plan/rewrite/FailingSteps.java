package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which steps of a plan may raise an error in a value, for all that the statistics say. */
final class FailingSteps {
    private final Bounds bounds;
    private final Map<Plan, Boolean> known = new IdentityHashMap<>();
    private final Set<Plan> copies = Collections.newSetFromMap(new IdentityHashMap<>());

    FailingSteps(Bounds bounds) {
        this.bounds = bounds;
    }

    boolean of(Plan input, Expression expression) {
        return expression instanceof Expression.Call && bounds.mayFail(input, expression);
    }

    boolean at(Plan step) {
        if (step instanceof Plan.Join join && join.kind() == JoinKind.SEMI) {
            // Were the askers' own joins taken to fail, each would be given another beneath it.
            List<Expression> written = Expressions.conjuncts(join.residual());
            written.removeIf(conjunct -> Correlations.tried(conjunct).isPresent());
            return bounds.mayFail(
                    new Plan.Join(JoinKind.SEMI, join.left(), join.right(), join.keys(), Expressions.and(written)));
        }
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
        copies.add(copy);
        return copy;
    }

    boolean isExcused(Plan step) {
        return copies.contains(step);
    }
}
