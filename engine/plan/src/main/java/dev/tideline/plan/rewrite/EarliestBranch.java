package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A correlated {@code a UNION ALL b LIMIT 1}: a filter keeps the first row of each of a window's partitions, which goes
 * by the number of its branch. So a branch has no say in a partition for which an earlier one has a row.
 */
record EarliestBranch(Plan.Filter filter, Plan.Window window, List<Plan> branches) {
    static Optional<EarliestBranch> of(Plan.Filter filter) {
        Plan input = filter.input() instanceof Plan.Project pruned ? pruned.input() : filter.input();
        if (!(input instanceof Plan.Window window) || !keepsFirstRow(filter, window)) {
            return Optional.empty();
        }
        List<Plan> branches = branches(window.input());
        return branches.size() > 1 && rise(branches, window.order().getFirst().column())
                ? Optional.of(new EarliestBranch(filter, window, branches))
                : Optional.empty();
    }

    /** The filter's columns, in terms of the window's. */
    List<Expression> outputs() {
        return outputs(filter);
    }

    private static List<Expression> outputs(Plan.Filter filter) {
        return filter.input() instanceof Plan.Project pruned
                ? pruned.expressions()
                : Expressions.references(filter.columns());
    }

    private static boolean keepsFirstRow(Plan.Filter filter, Plan.Window window) {
        Expression number = Expressions.references(window.columns()).getLast();
        Expression condition = Expressions.substitute(filter.condition(), outputs(filter));
        return window.calls().size() == 1
                && window.calls().getFirst() instanceof WindowCall.Position position
                && position.kind() == WindowCall.Position.Kind.ROW_NUMBER
                && !window.order().isEmpty()
                && !window.order().getFirst().descending()
                && outputs(filter).stream().allMatch(Reference.class::isInstance)
                && Expressions.conjuncts(condition)
                        .getFirst()
                        .equals(Expressions.test(Function.LESS_OR_EQUAL, number, new Literal(1L, Type.BIGINT)));
    }

    private static List<Plan> branches(Plan step) {
        return switch (step) {
            case Plan.Union union -> union.inputs();
            case Plan.Project project ->
                branches(project.input()).stream()
                        .map(branch -> Plans.withInputs(project, List.of(branch)))
                        .toList();
            default -> List.of(step);
        };
    }

    private static boolean rise(List<Plan> branches, int column) {
        long before = Long.MIN_VALUE;
        for (Plan branch : branches) {
            if (!(constant(branch, column) instanceof Long number) || number <= before) {
                return false;
            }
            before = number;
        }
        return true;
    }

    /** Null unless every row has the same value there. */
    private static Object constant(Plan step, int column) {
        if (!(step instanceof Plan.Project project)) {
            return null;
        }
        return switch (project.expressions().get(column)) {
            case Literal literal -> literal.value();
            case Reference copy -> constant(project.input(), copy.column());
            case Call _ -> null;
        };
    }

    /**
     * The equalities by which an outer row names its partition. Empty if it may match several.
     *
     * @param conditions over an outer row of this width, followed by a row of the window
     */
    Optional<List<Expression>> keys(List<Expression> conditions, int width) {
        List<Expression> keys = new ArrayList<>();
        for (int column : window.partition()) {
            Reference key =
                    new Reference(width + column, window.columns().get(column).type());
            Optional<Expression> equality =
                    conditions.stream().filter(it -> equates(it, key, width)).findFirst();
            if (equality.isEmpty()) {
                return Optional.empty();
            }
            keys.add(equality.get());
        }
        return Optional.of(keys);
    }

    private static boolean equates(Expression condition, Reference key, int width) {
        return condition instanceof Call(Function function, List<Expression> sides, Type _)
                && (function == Function.EQUAL || function == Function.NOT_DISTINCT)
                && sides.contains(key)
                && sides.stream().anyMatch(side -> Expressions.readsOnly(side, 0, width));
    }

    Plan with(List<Plan> others) {
        Plan union = new Plan.Union(others, window.input().columns());
        Plan numbered = Plans.withInputs(window, List.of(union));
        return Plans.mapInputs(
                filter, input -> input == window ? numbered : Plans.withInputs(input, List.of(numbered)));
    }
}
