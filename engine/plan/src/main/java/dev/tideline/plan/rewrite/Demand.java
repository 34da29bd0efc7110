package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The rows in which a column's value is read. Leaving a condition out only admits more rows, so that is always safe.
 *
 * @param ways a row is among them if all the conditions of any one of these are true
 */
record Demand(List<List<Expression>> ways) {
    static final Demand NEVER = new Demand(List.of());
    static final Demand ALWAYS = new Demand(List.of(List.of()));

    private static final int MOST_WAYS = 16;

    /** Of one condition. Columns may each be defined by all those before them, so it could double at every step. */
    private static final int MOST_PARTS = 1000;

    boolean isAlways() {
        return ways.contains(List.of());
    }

    Demand and(Expression condition) {
        return new Demand(Lists.map(ways, way -> Lists.join(way, Expressions.conjuncts(condition))));
    }

    Demand or(Demand other) {
        List<List<Expression>> all = new ArrayList<>(ways);
        for (List<Expression> way : other.ways) {
            if (all.stream().noneMatch(way::containsAll)) {
                all.removeIf(narrower -> narrower.containsAll(way));
                all.add(way);
            }
        }
        if (all.size() <= MOST_WAYS) {
            return new Demand(all);
        }
        List<Expression> common = new ArrayList<>(all.getFirst());
        all.forEach(common::retainAll);
        return new Demand(List.of(common));
    }

    /** Over other columns, without the conditions that cannot be put that way. */
    Demand restated(Predicate<Expression> possible, UnaryOperator<Expression> change) {
        return new Demand(Lists.map(
                ways,
                way -> way.stream()
                        .filter(possible)
                        .map(change)
                        .filter(condition -> partsLeft(condition, MOST_PARTS) >= 0)
                        .toList()));
    }

    Expression condition() {
        List<Expression> either = Lists.map(ways, Expressions::and);
        return switch (either.size()) {
            case 0 -> Expression.FALSE;
            case 1 -> either.getFirst();
            default -> Expressions.test(Function.OR, either.toArray(Expression[]::new));
        };
    }

    /** Adds to the demand for each column what the expression reads, if it is worked out in these rows. */
    void addReads(Expression expression, List<Demand> columns) {
        if (expression instanceof Reference reference) {
            columns.set(reference.column(), columns.get(reference.column()).or(this));
        } else if (expression instanceof Call call) {
            List<Expression> arguments = call.arguments();
            Demand rest = this;
            for (int index = 0; index < arguments.size(); index++) {
                Expression argument = arguments.get(index);
                if (call.function() == Function.CASE && index % 2 == 1) {
                    rest.and(arguments.get(index - 1)).addReads(argument, columns);
                    rest = rest.and(isNotTrue(arguments.get(index - 1)));
                    continue;
                }
                rest.addReads(argument, columns);
                rest = switch (call.function()) {
                    case AND -> rest.and(isNotTrue(Expressions.test(Function.NOT, argument)));
                    case OR -> rest.and(isNotTrue(argument));
                    case COALESCE -> rest.and(Expressions.test(Function.IS_NULL, argument));
                    default -> rest;
                };
            }
        }
    }

    private static Expression isNotTrue(Expression condition) {
        return Expressions.test(Function.NOT, Expressions.test(Function.IS_TRUE, condition));
    }

    private static int partsLeft(Expression expression, int allowed) {
        int left = allowed - 1;
        if (expression instanceof Call call) {
            for (int index = 0; index < call.arguments().size() && left >= 0; index++) {
                left = partsLeft(call.arguments().get(index), left);
            }
        }
        return left;
    }
}
