package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An exact percentile. Equal values are first counted where they lie, so only the different values
 * travel; a running total of those counts then shows which values hold the wanted ranks.
 *
 * @param continuous whether to interpolate between the two nearest values
 */
record Percentile(double fraction, boolean continuous) {
    /** Measures that are all percentiles of the same values in the same order: MIN is ascending, MAX descending. */
    static Relation.With of(Relation input, List<Expression> keys, List<Measure> measures) {
        Measure first = measures.getFirst();
        List<Expression> finer = new ArrayList<>(keys);
        finer.addAll(first.arguments());
        Relation.With counted = Aggregation.of(input, finer, List.of(Measure.of(BuiltIn.COUNT, finer.getLast())));
        List<Expression> groupKeys = counted.values().subList(0, keys.size());
        Expression value = counted.values().get(keys.size());
        WindowStep step = new WindowStep(
                input.binding(), groupKeys, List.of(new WindowStep.Key(value, first.function() == BuiltIn.MAX, false)));
        Measure count = Measure.of(BuiltIn.SUM, counted.values().getLast());
        Expression reached = Coercions.cast(step.total("values_so_far", count, Frame.THROUGH_PEERS), Type.DOUBLE);
        Expression all = Coercions.cast(step.total("all_values", count, Frame.WHOLE), Type.DOUBLE);

        Map<Expression, String> names = new LinkedHashMap<>();
        List<Expression> ranks =
                measures.stream().map(measure -> measure.percentile().rank(all)).toList();
        for (int index = 0; index < ranks.size(); index++) {
            names.put(ranks.get(index), measures.get(index).percentile() + ".rank");
        }
        Relation.With ranked = step.over(counted.relation()).compute(ranks, names);

        List<Expression> operands = new ArrayList<>();
        for (int index = 0; index < measures.size(); index++) {
            Percentile percentile = measures.get(index).percentile();
            Expression rank = ranked.values().get(index);
            for (Function rounding : List.of(Function.FLOOR, Function.CEIL)) {
                Expression farEnough = Expressions.test(Function.GREATER, reached, real(rounding, rank));
                operands.add(Conditions.choose(farEnough, value, new Literal(null, value.type())));
                names.put(operands.getLast(), percentile + (rounding == Function.FLOOR ? ".low" : ".high"));
            }
            operands.add(real(Function.SUBTRACT, rank, real(Function.FLOOR, rank)));
            names.put(operands.getLast(), percentile + ".share");
        }
        Relation.With candidates = ranked.relation().compute(operands, names);
        List<Measure> parts = new ArrayList<>();
        for (Expression operand : candidates.values()) {
            parts.add(new Measure(parts.size() % 3 == 2 ? BuiltIn.MAX : first.function(), List.of(operand)));
        }
        Relation.With groups = Aggregation.of(candidates.relation(), groupKeys, parts);

        List<Expression> values = new ArrayList<>(groups.values().subList(0, keys.size()));
        for (int index = 0; index < measures.size(); index++) {
            List<Expression> found = groups.values()
                    .subList(keys.size() + 3 * index, groups.values().size());
            values.add(
                    measures.get(index).percentile().continuous
                            ? between(found.get(0), found.get(1), found.get(2))
                            : found.get(1));
        }
        return new Relation.With(groups.relation(), values);
    }

    /** As EXPLAIN names it. */
    @Override
    public String toString() {
        return (continuous ? "percentile_cont(" : "percentile_disc(") + fraction + ")";
    }

    /** Where the percentile lies among so many values, counting from zero. */
    private Expression rank(Expression count) {
        Literal share = new Literal(fraction, Type.DOUBLE);
        Literal one = new Literal(1.0, Type.DOUBLE);
        return continuous
                ? real(Function.MULTIPLY, share, real(Function.SUBTRACT, count, one))
                : real(Function.SUBTRACT, real(Function.CEIL, real(Function.MULTIPLY, share, count)), one);
    }

    private static Expression between(Expression low, Expression high, Expression share) {
        TypedExpression gap = Arithmetic.apply(Function.SUBTRACT, TypedExpression.of(high), TypedExpression.of(low));
        Expression interpolated = Arithmetic.apply(
                        Function.ADD,
                        TypedExpression.of(low),
                        Arithmetic.apply(Function.MULTIPLY, TypedExpression.of(share), gap))
                .value();
        return Conditions.choose(
                Expressions.test(Function.EQUAL, share, new Literal(0.0, Type.DOUBLE)), low, interpolated);
    }

    private static Expression real(Function function, Expression... arguments) {
        return new Call(function, List.of(arguments), Type.DOUBLE);
    }
}
