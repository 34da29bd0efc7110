package dev.tideline.sql.bind;

import dev.tideline.algebra.Aggregate;
import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.Aggregates;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import java.util.List;

/** An aggregate of some expressions. */
record Measure(AggregateFunction function, List<Expression> arguments, boolean distinct) {
    static final Measure ROW_COUNT = new Measure(BuiltIn.COUNT, List.of());

    Measure(AggregateFunction function, List<Expression> arguments) {
        this(function, arguments, false);
    }

    static Measure of(BuiltIn function, Expression argument) {
        return new Measure(function, List.of(argument));
    }

    /** The least, or the greatest, of the most frequent values. Like a DISTINCT, it needs a grouping by its argument first. */
    static Measure mode(Expression argument, boolean greatest) {
        return new Measure(greatest ? BuiltIn.MAX : BuiltIn.MIN, List.of(argument), true);
    }

    /** A DISTINCT that is written in MIN or MAX changes nothing, and is dropped. */
    boolean isMode() {
        return distinct && (function == BuiltIn.MIN || function == BuiltIn.MAX);
    }

    Type type() {
        try {
            return Aggregates.resultType(function, argumentTypes());
        } catch (SqlException unfit) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, unfit.getMessage());
        }
    }

    Aggregate aggregate() {
        return Aggregates.bind(function, argumentTypes(), type());
    }

    private List<Type> argumentTypes() {
        return arguments.stream().map(Expression::type).toList();
    }
}
