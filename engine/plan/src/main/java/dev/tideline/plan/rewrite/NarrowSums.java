package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The type of a product of decimals allows for more digits than a long holds, though real values seldom have them.
 * Where the snapshot's bounds prove that they do not, a sum's argument is computed, added up and sent in longs.
 */
final class NarrowSums {
    private static final Set<Function> ARITHMETIC = Set.of(Function.ADD, Function.SUBTRACT, Function.MULTIPLY);

    private NarrowSums() {}

    static Plan apply(Plan plan, Bounds bounds) {
        if (!(plan instanceof Plan.Grouped grouped && grouped.input() instanceof Plan.Project project)) {
            return plan;
        }
        List<Expression> expressions = new ArrayList<>(project.expressions());
        List<Column> columns = new ArrayList<>(project.columns());
        for (int column = 0; column < columns.size(); column++) {
            if (columns.get(column).type().layout() == Type.Layout.WIDE && isOnlySummed(grouped, column)) {
                Column wide = columns.get(column);
                expressions.set(column, narrowed(expressions.get(column), project.input(), bounds));
                columns.set(
                        column, new Column(wide.name(), expressions.get(column).type(), wide.nullable()));
            }
        }
        return expressions.equals(project.expressions())
                ? plan
                : Plans.withInputs(plan, List.of(new Plan.Project(project.input(), expressions, columns)));
    }

    /** The call keeps its type, which needs only that the argument keeps its scale. */
    private static boolean isOnlySummed(Plan.Grouped grouped, int column) {
        return !grouped.keys().contains(column)
                && grouped.calls().stream()
                        .allMatch(call -> !call.arguments().contains(column)
                                || call.function() == BuiltIn.SUM
                                || call.function() == BuiltIn.AVG);
    }

    private static Expression narrowed(Expression expression, Plan input, Bounds bounds) {
        if (!(expression instanceof Call call)
                || !ARITHMETIC.contains(call.function())
                || call.type().layout() != Type.Layout.WIDE
                || call.type().scale() > Type.MAX_LONG_PRECISION) {
            return expression;
        }
        List<Expression> arguments = Lists.map(call.arguments(), argument -> narrowed(argument, input, bounds));
        Call narrow = new Call(
                call.function(),
                arguments,
                Type.decimal(Type.MAX_LONG_PRECISION, call.type().scale()));
        return bounds.mayFail(input, narrow) ? new Call(call.function(), arguments, call.type()) : narrow;
    }
}
