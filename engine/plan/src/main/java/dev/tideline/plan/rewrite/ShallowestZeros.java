package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.MinusZeros;
import java.util.List;
import java.util.Set;

/**
 * Gives the zeros of a recursion that has a {@linkplain Horizons horizon} the signs of their shallowest rows. No deeper row
 * changes those, so the trials and the query see the same ones. At equal depths 0 wins, as in {@link KeepMinusZero}.
 *
 * @param recursions the ids of those that have one. Their last column is the depth.
 */
record ShallowestZeros(MinusZeros zeros, Set<Integer> recursions) {
    private static final Expression NEVER = new Literal(Long.MAX_VALUE, Type.BIGINT);

    Plan apply(Plan plan) {
        Plan source = plan instanceof Plan.Aggregate groups ? groups.input() : plan;
        if (source instanceof Plan.Recursion recursion && recursion.distinct() && recursions.contains(recursion.id())) {
            List<Integer> signed = zeros.among(recursion, recursion.keys());
            if (!signed.isEmpty() && (plan instanceof Plan.Recursion || plan.equals(recursion.atLeastDepths()))) {
                Plan.Recursion apart =
                        KeepMinusZero.apart((Plan.Recursion) Plans.mapInputs(recursion, this::apply), signed);
                Plan flagged = plan instanceof Plan.Recursion ? apart : shallowest(apart, Plans.width(recursion) - 1);
                return KeepMinusZero.restored(flagged, plan.columns(), signed::indexOf);
            }
        }
        return Plans.mapInputs(plan, this::apply);
    }

    /** Each key once, with its least depth and the flags that it has there. */
    private static Plan shallowest(Plan.Recursion apart, int depthColumn) {
        int width = Plans.width(apart);
        Plan ofEachSign = least(apart, apart.keys(), List.of(depthColumn));
        Expression depth = new Reference(width - 1, Type.BIGINT);
        Plan unlessMinus = KeepMinusZero.extended(
                ofEachSign,
                Plans.positions(depthColumn, width - 1),
                isMinus -> new Call(Function.CASE, List.of(isMinus, NEVER, depth), Type.BIGINT));
        Plan ofEachKey = least(
                unlessMinus, Plans.positions(0, depthColumn), Plans.positions(width - 1, Plans.width(unlessMinus)));
        return flags(ofEachKey, depthColumn);
    }

    private static Plan flags(Plan depths, int depthColumn) {
        int width = Plans.width(depths);
        Expression first = new Reference(depthColumn, Type.BIGINT);
        Plan compared = KeepMinusZero.extended(
                depths,
                Plans.positions(depthColumn + 1, width),
                firstWithoutMinus -> Expressions.test(Function.LESS, first, firstWithoutMinus));
        return Plans.select(
                compared,
                Lists.join(Plans.positions(0, depthColumn + 1), Plans.positions(width, Plans.width(compared))));
    }

    private static Plan least(Plan rows, List<Integer> keys, List<Integer> depths) {
        Column result = new Column("depth", Type.BIGINT, false);
        return new Plan.Aggregate(
                rows, keys, Lists.map(depths, depth -> new AggregateCall(BuiltIn.MIN, List.of(depth), result)));
    }
}
