package dev.tideline.plan.subscribe;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;

/**
 * A threshold on an opaque view's total can be proved to stay true only once it has reached its grouping. The view's other
 * columns stay opaque, since any condition on those could go on to meet hidden rows.
 */
final class OpaqueTotals {
    private OpaqueTotals() {}

    static Plan withVisibleTotals(Plan step) {
        if (!(step instanceof Plan.Project outputs)) {
            return step;
        }
        List<Expression> values = outputs.expressions().stream()
                .map(value -> value instanceof Expression.Call call
                                && call.function() == Function.OPAQUE
                                && readsTotal(outputs.input(), call)
                        ? call.arguments().getFirst()
                        : value)
                .toList();
        return new Plan.Project(outputs.input(), values, outputs.columns());
    }

    static Plan withOpaqueScan(Plan step) {
        if (!(step instanceof Plan.Scan scan && scan.isStored())) {
            return step;
        }
        List<Expression> values = Expressions.references(scan.columns()).stream()
                .<Expression>map(value -> new Expression.Call(Function.OPAQUE, List.of(value), value.type()))
                .toList();
        return new Plan.Project(scan, values, scan.columns());
    }

    private static boolean readsTotal(Plan input, Expression value) {
        return Expressions.columnsUsed(value).stream().anyMatch(column -> isTotal(input, column));
    }

    private static boolean isTotal(Plan plan, int column) {
        return switch (plan) {
            case Plan.Project project ->
                readsTotal(project.input(), project.expressions().get(column));
            case Plan.Grouped groups ->
                column >= groups.keys().size()
                        || isTotal(groups.input(), groups.keys().get(column));
            case Plan.Join join ->
                column < Plans.width(join.left())
                        ? isTotal(join.left(), column)
                        : isTotal(join.right(), column - Plans.width(join.left()));
            default -> plan.inputs().stream().anyMatch(input -> column < Plans.width(input) && isTotal(input, column));
        };
    }
}
