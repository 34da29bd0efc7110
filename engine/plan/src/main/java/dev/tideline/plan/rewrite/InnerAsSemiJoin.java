package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;

/**
 * An inner join whose right columns are unused only filters and repeats left rows. If no two right rows
 * share their keys it repeats none, so it is a semi join.
 */
final class InnerAsSemiJoin {
    private InnerAsSemiJoin() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Project project
                && project.input() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                // With a residual the pairs must be formed anyway, so nothing would be gained.
                && Expressions.isTrue(join.residual())
                && join.right() instanceof Plan.Grouped right
                && Lists.map(join.keys(), Plan.Join.Key::right)
                        .containsAll(Plans.positions(0, right.keys().size())))) {
            return plan;
        }
        int leftWidth = Plans.width(join.left());
        if (!project.expressions().stream().allMatch(expression -> Expressions.readsOnly(expression, 0, leftWidth))) {
            return plan;
        }
        Plan semi = new Plan.Join(JoinKind.SEMI, join.left(), right, join.keys(), Expression.TRUE);
        return MergeProjections.apply(Plans.withInputs(project, List.of(semi)));
    }
}
