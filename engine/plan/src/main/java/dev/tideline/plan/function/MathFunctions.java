package dev.tideline.plan.function;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;

/** Functions of numbers. StrictMath gives the same bits on every machine, so every attempt at a piece of work agrees. */
public final class MathFunctions {
    private MathFunctions() {}

    /** Returns the argument, if the function is defined for it. */
    public static double require(double argument, boolean allowed, SqlState state) {
        if (!allowed) {
            throw new SqlException(state, "The function is not defined for " + argument);
        }
        return argument;
    }

    public static double defined(double result, double argument) {
        require(argument, !Double.isNaN(result) || Double.isNaN(argument), SqlState.OVERFLOW);
        return result;
    }

    /** As in PostgreSQL, bits that leave are lost, and the distance wraps round at the width of the word. */
    public static long shifted(Arguments in, boolean left) {
        long value = in.integer(0);
        int distance = (int) in.integer(1);
        if (in.result().equals(Type.BIGINT)) {
            return left ? value << distance : value >> distance;
        }
        int shifted = left ? (int) value << distance : (int) value >> distance;
        return in.result().equals(Type.SMALLINT) ? (short) shifted : shifted;
    }
}
