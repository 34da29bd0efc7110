package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Restates aggregates as totals of subtotals, wherever that gives exactly the same values. */
final class TwoStepTotals {
    /**
     * One aggregate over a column of subtotals.
     *
     * @param condition a subtotal counts only where this is true
     */
    private record Total(AggregateFunction function, int subtotal, Expression condition) {}

    /** @param totals the one that it equals, or the sum and the count of an average */
    private record Restated(AggregateCall call, List<Total> totals) {}

    private final Bounds bounds;
    private final Projector rows;
    private final List<AggregateCall> subtotals = new ArrayList<>();
    private final List<Restated> restated = new ArrayList<>();

    TwoStepTotals(Plan input, Bounds bounds) {
        this.bounds = bounds;
        this.rows = Projector.extending(input);
    }

    /**
     * False if the call cannot be restated.
     *
     * @param arguments over the input
     * @param condition which rows count, over whatever is at hand when the totals are taken
     */
    boolean add(AggregateCall call, List<Expression> arguments, Expression condition) {
        List<Integer> columns = Lists.map(arguments, rows::add);
        boolean isAverage = call.function() == BuiltIn.AVG
                && Casts.isExact(arguments.getFirst().type());
        List<AggregateCall> parts = isAverage
                ? List.of(
                        part(BuiltIn.SUM, columns, widest(arguments.getFirst().type())),
                        part(BuiltIn.COUNT, columns, Type.BIGINT))
                : List.of(new AggregateCall(call.function(), columns, call.result()));
        List<Total> totals = new ArrayList<>();
        for (AggregateCall part : parts) {
            Optional<AggregateFunction> combiner = Regrouping.combiner(part, rows.build(), bounds);
            if (combiner.isEmpty()
                    && part.function() == BuiltIn.SUM
                    && fitsALong(arguments.getFirst().type())) {
                // No number of rows that could ever be read overflows 38 digits, so only the total can fail, as before.
                combiner = Optional.of(BuiltIn.SUM);
                part = part(BuiltIn.SUM, columns, widest(arguments.getFirst().type()));
            }
            if (combiner.isEmpty()) {
                return false;
            }
            totals.add(new Total(combiner.get(), positionOf(part), condition));
        }
        restated.add(new Restated(call, totals));
        return true;
    }

    /** A call that takes no subtotals, since it reads the keys of their groups. */
    void addOfKeys(AggregateCall call) {
        restated.add(new Restated(call, List.of()));
    }

    /** Makes a value of the input fit to be a key. */
    int column(Expression value) {
        return rows.add(value);
    }

    Plan.Aggregate by(List<Integer> keys) {
        return new Plan.Aggregate(rows.build(), keys, List.copyOf(subtotals));
    }

    /**
     * The keys, and then the calls as they were added.
     *
     * @param first where the subtotals begin among the input's columns
     * @param moved restates a condition over the input
     */
    Plan totals(Plan input, int first, List<Expression> keys, UnaryOperator<Expression> moved) {
        Projector parts = Projector.extending(input);
        List<Integer> keyColumns = Lists.map(keys, parts::add);
        List<AggregateCall> calls = new ArrayList<>();
        for (Restated each : restated) {
            if (each.totals.isEmpty()) {
                calls.add(each.call);
            }
            for (Total total : each.totals) {
                Column subtotal = subtotals.get(total.subtotal).result();
                Expression value = new Reference(first + total.subtotal, subtotal.type());
                if (!Expressions.isTrue(total.condition)) {
                    value = new Call(
                            Function.CASE,
                            List.of(moved.apply(total.condition), value, new Literal(null, value.type())),
                            value.type());
                }
                Column result = each.totals.size() == 1 ? each.call.result() : subtotal;
                calls.add(new AggregateCall(
                        total.function, List.of(parts.add(value)), mayBeEmpty(total, keys) ? result.orNull() : result));
            }
        }
        Plan groups = new Plan.Aggregate(parts.build(), keyColumns, calls);
        List<Expression> found = Expressions.references(groups.columns());
        List<Expression> values = new ArrayList<>(found.subList(0, keys.size()));
        List<Column> columns = new ArrayList<>(groups.columns().subList(0, keys.size()));
        int next = keys.size();
        for (Restated each : restated) {
            values.add(
                    each.totals.isEmpty()
                            ? found.get(next)
                            : finished(each, found.subList(next, next + each.totals.size()), keys));
            columns.add(each.call.result());
            next += Math.max(1, each.totals.size());
        }
        return values.equals(found) ? groups : new Plan.Project(groups, values, columns);
    }

    private static Expression finished(Restated each, List<Expression> totals, List<Expression> keys) {
        Type type = each.call.result().type();
        if (totals.size() == 2) {
            // The sum is NULL whenever the count is zero.
            return new Call(Function.DIVIDE, List.copyOf(totals), type);
        }
        return each.call.function() == BuiltIn.COUNT && mayBeEmpty(each.totals.getFirst(), keys)
                ? new Call(Function.COALESCE, List.of(totals.getFirst(), new Literal(0L, type)), type)
                : totals.getFirst();
    }

    private static boolean mayBeEmpty(Total total, List<Expression> keys) {
        return keys.isEmpty() || !Expressions.isTrue(total.condition);
    }

    private int positionOf(AggregateCall part) {
        for (int position = 0; position < subtotals.size(); position++) {
            AggregateCall known = subtotals.get(position);
            if (known.function().equals(part.function())
                    && known.arguments().equals(part.arguments())
                    && known.result().type().equals(part.result().type())) {
                return position;
            }
        }
        subtotals.add(part);
        return subtotals.size() - 1;
    }

    private AggregateCall part(BuiltIn function, List<Integer> columns, Type type) {
        String argument = rows.build().columns().get(columns.getFirst()).name();
        String name = (function == BuiltIn.SUM ? "sum(" : "count(") + argument + ")";
        return new AggregateCall(function, columns, new Column(name, type, function == BuiltIn.SUM));
    }

    static boolean fitsALong(Type argument) {
        return Casts.isExact(argument) && argument.layout() == Type.Layout.LONG;
    }

    static Type widest(Type argument) {
        return argument.isNumeric() ? argument : Type.decimal(Type.MAX_PRECISION, argument.scale());
    }
}
