package dev.tideline.plan.certify;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Recognises conditions on a group that, once true, stay true as its aggregates move. */
final class Thresholds {
    private Thresholds() {}

    static boolean staysTrue(Expression condition, List<Motion> columns) {
        return new Motions(columns, false, false).staysTrue(condition);
    }

    /** Doubles can be subtracted and negated too, as in {@code max(x) - min(x)}, if statistics show them all finite. */
    static boolean staysTrue(Plan.Having having, List<Motion> columns, Snapshot snapshot) {
        return staysTrue(having.condition(), columns)
                || new Motions(columns, true, false).staysTrue(having.condition())
                        && having.calls().stream().allMatch(call -> isFinite(call, having.input(), snapshot));
    }

    private static boolean isFinite(AggregateCall call, Plan input, Snapshot snapshot) {
        return call.result().type().layout() != Type.Layout.DOUBLE
                || Set.<AggregateFunction>of(BuiltIn.MIN, BuiltIn.MAX, BuiltIn.SUM)
                                .contains(call.function())
                        && isFinite(input, call.arguments().getFirst(), snapshot);
    }

    private static boolean isFinite(Plan plan, int column, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Scan scan ->
                scan.isStored()
                        && new Bounds(snapshot).column(scan, column)
                                instanceof Range(Double low, Double high, var _, var _, var _)
                        && Double.isFinite(low)
                        && Double.isFinite(high);
            case Plan.Filter filter -> isFinite(filter.input(), column, snapshot);
            case Plan.Project project ->
                project.expressions().get(column) instanceof Expression.Reference copy
                        && isFinite(project.input(), copy.column(), snapshot);
            case Plan.Join join ->
                column < Plans.width(join.left())
                        ? isFinite(join.left(), column, snapshot)
                        : isFinite(join.right(), column - Plans.width(join.left()), snapshot);
            default -> false;
        };
    }

    static String describe(Plan.Having having, List<Motion> motions) {
        List<String> claims = new ArrayList<>();
        for (int i = 0; i < having.calls().size(); i++) {
            boolean rises = motions.get(having.keys().size() + i) == Motion.RISING;
            claims.add(having.calls().get(i).print(having.input().columns()) + (rises ? " only rises" : " only falls"));
        }
        return claims.isEmpty() ? "it reads only keys" : String.join(" and ", claims);
    }
}
