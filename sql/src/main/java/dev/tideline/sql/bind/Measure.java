package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Aggregates;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import java.util.List;

/** An aggregate of some expressions. */
record Measure(BuiltIn function, List<Expression> arguments, boolean distinct) {
    static final Measure ROW_COUNT = new Measure(BuiltIn.COUNT, List.of(), false);

    static Measure of(BuiltIn function, Expression argument) {
        return new Measure(function, List.of(argument), false);
    }

    Type type() {
        return Aggregates.bind(
                        function, arguments.stream().map(Expression::type).toList())
                .resultType();
    }
}
