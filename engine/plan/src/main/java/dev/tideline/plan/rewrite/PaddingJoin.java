package dev.tideline.plan.rewrite;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.Collections;
import java.util.List;

/**
 * An outer join that gives the rows which have no partner in a recursion. Having no depth, those come last. So a LIMIT that
 * is full needs none of them, and a recursion that is cut off must give rise to none.
 *
 * @param side the input that has the recursion
 */
record PaddingJoin(Plan.Join join, int side) {
    /** The plan without those rows of these joins. */
    static Plan unpadded(Plan step, List<PaddingJoin> joins) {
        Plan changed = Plans.mapInputs(step, input -> unpadded(input, joins));
        return joins.stream()
                .filter(padding -> padding.join.equals(step))
                .findFirst()
                .map(padding -> unpadded((Plan.Join) changed, padding.side))
                .orElse(changed);
    }

    private static Plan unpadded(Plan.Join join, int side) {
        if (side == 0 || join.kind() == JoinKind.LEFT) {
            JoinKind kind = side == 0 ? JoinKind.LEFT : JoinKind.INNER;
            return new Plan.Join(kind, join.left(), join.right(), join.keys(), join.residual());
        }
        List<Integer> columns = Plans.positions(0, Plans.width(join));
        Collections.rotate(columns, Plans.width(join.left()));
        return Plans.select(Plans.turnedRound(JoinKind.LEFT, join), columns);
    }
}
