package dev.tideline.plan.rewrite;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;

/** NOT IN differs from an anti join only in how it treats NULLs, so without NULLs it is one. */
final class NotInAsAntiJoin {
    private NotInAsAntiJoin() {}

    static Plan apply(Plan plan, Bounds bounds) {
        if (!(plan instanceof Plan.Join join) || join.kind() != JoinKind.NOT_IN) {
            return plan;
        }
        for (Plan.Join.Key key : join.keys()) {
            if (bounds.column(join.left(), key.left()).nullable()
                    || bounds.column(join.right(), key.right()).nullable()) {
                return plan;
            }
        }
        return new Plan.Join(JoinKind.ANTI, join.left(), join.right(), join.keys(), join.residual());
    }
}
