package dev.tideline.algebra;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Type;
import java.util.List;

/** The types that SQL gives the built-in aggregates. They are PostgreSQL's, with a precision and scale for its NUMERIC. */
final class ResultTypes {
    /** An average, variance or deviation of exact numbers keeps at least this many digits after the point. */
    private static final int LEAST_SCALE = 18;

    private ResultTypes() {}

    static Type of(BuiltIn function, List<Type> arguments) {
        return switch (function) {
            case COUNT -> Type.BIGINT;
            case SUM -> ofSum(arguments.getFirst());
            case AVG -> fraction(arguments.getFirst(), arguments.getFirst().wholeDigits(), 0);
            case STDDEV_POP, STDDEV_SAMP ->
                fraction(arguments.getFirst(), arguments.getFirst().wholeDigits() + 1, 0);
            case VAR_POP, VAR_SAMP ->
                fraction(
                        arguments.getFirst(),
                        2 * arguments.getFirst().wholeDigits() + 1,
                        2 * arguments.getFirst().scale());
            case MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, ARG_MIN, ARG_MAX, STRING_AGG, SINGLE_VALUE ->
                arguments.getFirst();
        };
    }

    private static Type ofSum(Type argument) {
        if (argument.layout() == Type.Layout.DOUBLE) {
            return argument;
        }
        boolean narrow = argument.equals(Type.SMALLINT) || argument.equals(Type.INTEGER);
        return narrow ? Type.BIGINT : Type.decimal(Type.MAX_PRECISION, argument.scale());
    }

    /**
     * Claims no more whole digits than the result can have, so that arithmetic on it need not round to make room.
     *
     * @param wantedScale is granted as far as the whole digits leave room
     */
    private static Type fraction(Type argument, int wholeDigits, int wantedScale) {
        if (argument.layout() == Type.Layout.DOUBLE) {
            return Type.DOUBLE;
        }
        int scale = Math.max(
                Math.max(LEAST_SCALE, argument.scale()), Math.min(wantedScale, Type.MAX_PRECISION - wholeDigits));
        return Type.decimal(Math.min(Math.max(1, wholeDigits) + scale, Type.MAX_PRECISION), scale);
    }
}
