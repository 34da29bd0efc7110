package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.Witness;
import dev.tideline.plan.estimate.Estimates;
import java.util.List;

/**
 * A semi or anti join asks only whether a match exists, so repeats on its right side change nothing. If
 * there are many, drop them where they are scanned instead of sending them all to every worker.
 */
final class DistinctRightSide {
    private static final double LEAST_REPEATS = 4;

    private DistinctRightSide() {}

    static Plan apply(Plan plan, Estimates estimates) {
        if (!(plan instanceof Plan.Join join)
                || join.kind().keepsRightColumns()
                || Plans.readsFound(join.right())
                || Regrouping.splitsGroups(join.residual())
                || Witness.best(join).isPresent()) {
            return plan;
        }
        Plan right = join.right();
        if (Plans.width(right) == 0) {
            // A DISTINCT of no columns would make a row out of no rows.
            return right instanceof Plan.Limit
                    ? plan
                    : Plans.withInputs(join, List.of(join.left(), new Plan.Limit(right, 0, 1)));
        }
        Plan distinct = Plans.distinct(right);
        return estimates.rows(right) < LEAST_REPEATS * estimates.rows(distinct)
                ? plan
                : Plans.withInputs(join, List.of(join.left(), distinct));
    }
}
