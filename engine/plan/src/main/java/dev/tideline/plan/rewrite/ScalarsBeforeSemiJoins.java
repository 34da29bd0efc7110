package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;

/**
 * In {@code a IN (SELECT ...) AND b = (SELECT ...)} both subqueries only filter, so they commute. With the second's one row
 * among the query's inner joins, {@link OrderJoins} can put it on the table that has {@code b}. Comparing keys
 * cannot fail, and the semi join sees fewer rows than before.
 */
final class ScalarsBeforeSemiJoins {
    private ScalarsBeforeSemiJoins() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && !join.keys().isEmpty()
                && Expressions.isTrue(join.residual())
                && join.left() instanceof Plan.Join semi
                && !semi.kind().keepsRightColumns()
                && Plans.hasAtMostOneRow(join.right())
                && !Plans.readsFound(join))) {
            return plan;
        }
        int width = Plans.width(semi);
        int added = Plans.width(join.right());
        return new Plan.Join(
                semi.kind(),
                apply(Plans.withInputs(join, List.of(semi.left(), join.right()))),
                semi.right(),
                semi.keys(),
                Expressions.remap(semi.residual(), column -> column < width ? column : column + added));
    }
}
