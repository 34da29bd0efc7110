package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.Witness;
import dev.tideline.plan.estimate.Bounds;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * {@code x < (SELECT MAX(y) ...)} holds exactly when some row has {@code x < y}, so it is a semi join, which
 * need not wait for the maximum. Only its best {@link Witness} is tried, so it is no product either.
 */
final class ExtremeAsSemiJoin {
    private ExtremeAsSemiJoin() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Project project
                && project.input() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && join.right() instanceof Plan.Aggregate extreme
                && extreme.keys().isEmpty()
                && extreme.calls().size() == 1
                && !Plans.readsFound(join))) {
            return plan;
        }
        AggregateCall call = extreme.calls().getFirst();
        Optional<SortKey> order = Witness.order(join);
        int leftWidth = Plans.width(join.left());
        if (order.isEmpty()
                || call.function() != (order.get().descending() ? BuiltIn.MAX : BuiltIn.MIN)
                || !project.expressions().stream().allMatch(value -> Expressions.readsOnly(value, 0, leftWidth))) {
            return plan;
        }
        // An inner join's residual cannot fail, and an extreme has its argument's range, so no row makes it fail.
        Plan witnesses = MergeProjections.apply(Plans.select(extreme.input(), call.arguments()));
        if (!witnesses.types().equals(extreme.types())) {
            return plan;
        }
        if (!Bounds.rejectsNulls(join.residual(), leftWidth, leftWidth + 1)) {
            // Under OR a row may pass with no witness at all, and the extreme of no rows is NULL.
            List<Column> columns = List.of(witnesses.columns().getFirst().orNull());
            Plan noExtreme = new Plan.Rows(columns, List.of(Collections.singletonList(null)));
            witnesses = new Plan.Union(List.of(witnesses, noExtreme), columns);
        }
        Plan semi = new Plan.Join(JoinKind.SEMI, join.left(), witnesses, List.of(), join.residual());
        return MergeProjections.apply(Plans.withInputs(project, List.of(semi)));
    }
}
