package dev.tideline.algebra;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import java.util.List;

/** The types that SQL gives the built-in aggregates. They are PostgreSQL's, with a precision and scale for a sum of DECIMALs. */
final class ResultTypes {
    private ResultTypes() {}

    static Type of(BuiltIn function, List<Type> arguments) {
        return switch (function) {
            case COUNT, APPROX_COUNT_DISTINCT -> Type.BIGINT;
            case COVAR_POP, COVAR_SAMP, REGR_SXY, REGR_SLOPE, REGR_INTERCEPT, CORR, REGR_R2 -> Type.DOUBLE;
            case HLL_SKETCH_AGG, HLL_UNION_AGG -> Type.BYTEA;
            case HISTOGRAM -> Type.TEXT;
            case SUM -> ofSum(arguments.getFirst());
            case AVG, STDDEV_POP, STDDEV_SAMP -> quotient(arguments.getFirst(), 1);
            case VAR_POP, VAR_SAMP -> quotient(arguments.getFirst(), 2);
            case MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, ARG_MIN, ARG_MAX, STRING_AGG, SINGLE_VALUE ->
                arguments.getFirst();
        };
    }

    private static Type ofSum(Type argument) {
        if (argument.layout() == Type.Layout.DOUBLE || argument.isNumeric()) {
            return argument;
        }
        boolean narrow = argument.equals(Type.SMALLINT) || argument.equals(Type.INTEGER);
        return narrow ? Type.BIGINT : Type.decimal(Type.MAX_PRECISION, argument.scale());
    }

    /** @param power of the argument, which the dividend is made of */
    private static Type quotient(Type argument, int power) {
        return argument.layout() == Type.Layout.DOUBLE
                ? Type.DOUBLE
                : Type.numeric(Math.max(Numerics.QUOTIENT_SCALE, power * argument.scale()));
    }
}
