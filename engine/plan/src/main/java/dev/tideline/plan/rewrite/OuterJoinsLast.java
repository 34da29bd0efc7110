package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Estimates;
import java.util.List;

/**
 * A left join keeps every left row, so an inner join that reads only those may go first. It does if it drops most of them.
 * The few that are left can then filter the left join's other input, which would have been built whole.
 */
record OuterJoinsLast(Estimates estimates, boolean ignoresCosts) {
    private static final double MOST_SHARE_KEPT = 0.25;
    private static final double LEAST_ROWS_BUILT = 50_000;

    Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Join inner
                && inner.kind() == JoinKind.INNER
                && inner.left() instanceof Plan.Join outer
                && outer.kind() == JoinKind.LEFT
                && Expressions.isTrue(inner.residual())
                && inner.keys().stream().allMatch(key -> key.left() < Plans.width(outer.left()))
                && !Plans.readsFound(inner)
                && (ignoresCosts || pays(inner, outer)))) {
            return plan;
        }
        int kept = Plans.width(outer.left());
        int added = Plans.width(inner.right());
        Plan last = new Plan.Join(
                JoinKind.LEFT,
                apply(Plans.withInputs(inner, List.of(outer.left(), inner.right()))),
                outer.right(),
                outer.keys(),
                Expressions.remap(outer.residual(), column -> column < kept ? column : column + added));
        List<Integer> asWritten = Plans.positions(0, kept);
        asWritten.addAll(Plans.positions(kept + added, Plans.width(last)));
        asWritten.addAll(Plans.positions(kept, kept + added));
        return Plans.select(last, asWritten);
    }

    private boolean pays(Plan.Join inner, Plan.Join outer) {
        double built = estimates.rows(outer.right());
        return estimates.hasSamples()
                && built >= LEAST_ROWS_BUILT
                && estimates.rows(inner.right()) < LEAST_ROWS_BUILT
                && estimates.rows(inner) <= Math.min(built, MOST_SHARE_KEPT * estimates.rows(outer));
    }
}
