package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Intervals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Set;

/** An aggregate as a query calls it: one or more measures, and how their results make its value. */
record Compound(List<Measure> parts, java.util.function.Function<List<Expression>, Expression> finish) {
    static Compound of(Measure measure) {
        Type type = measure.arguments().isEmpty()
                ? Type.BIGINT
                : measure.arguments().getFirst().type();
        boolean sums = measure.function() == BuiltIn.SUM;
        if (type.equals(Type.TIME) && (sums || measure.function() == BuiltIn.AVG)) {
            return of(new Measure(
                    measure.function(),
                    List.of(Coercions.cast(measure.arguments().getFirst(), Type.INTERVAL)),
                    measure.distinct()));
        }
        boolean isExtreme = Set.of(BuiltIn.MIN, BuiltIn.MAX, BuiltIn.ARG_MIN, BuiltIn.ARG_MAX)
                .contains(measure.function());
        // Packed intervals sort as they should. Other values that are not their own keys do not.
        if (isExtreme
                && !Intervals.is(TypedExpression.of(measure.arguments().getLast()))
                && !measure.arguments().getLast().type().isItsOwnKey()) {
            boolean least = measure.function() == BuiltIn.MIN || measure.function() == BuiltIn.ARG_MIN;
            Expression key =
                    Coercions.sortable(TypedExpression.of(measure.arguments().getLast()));
            return of(new Measure(
                    least ? BuiltIn.ARG_MIN : BuiltIn.ARG_MAX,
                    List.of(measure.arguments().getFirst(), key)));
        }
        if (measure.function() instanceof AggregateFunction.Percentile
                && !type.isItsOwnKey()
                && !type.equals(Type.INTERVAL)) {
            throw SqlException.notSupported("A percentile of " + type);
        }
        if (type.equals(Type.INTERVAL) && (sums || measure.function() == BuiltIn.AVG)) {
            return ofIntervals(measure);
        }
        if (!sums
                && measure.arguments().stream()
                        .anyMatch(argument -> argument.type().equals(Type.REAL))
                && AggregateCalls.isChangedByRepeats(measure.function())) {
            List<Expression> doubles = measure.arguments().stream()
                    .map(argument ->
                            Coercions.realAsDouble(TypedExpression.of(argument)).value())
                    .toList();
            return new Compound(List.of(new Measure(measure.function(), doubles, measure.distinct())), List::getFirst);
        }
        return new Compound(List.of(measure), List::getFirst);
    }

    Expression value(java.util.function.Function<Measure, Expression> result) {
        return finish.apply(parts.stream().map(result).toList());
    }

    /** Months, days and microseconds are aggregated apart, so an average does not overflow where the sum would. */
    private static Compound ofIntervals(Measure measure) {
        if (measure.distinct()) {
            throw SqlException.notSupported("A DISTINCT sum or average of intervals");
        }
        Type part = measure.function() == BuiltIn.SUM ? Type.BIGINT : Type.DOUBLE;
        return new Compound(
                Intervals.parts(measure.arguments().getFirst()).stream()
                        .map(field -> new Measure(measure.function(), List.of(field)))
                        .toList(),
                results -> Intervals.fromParts(results.stream()
                        .map(result -> Coercions.cast(result, part))
                        .toList()));
    }
}
