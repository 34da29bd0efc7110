package dev.tideline.plan.function;

import static dev.tideline.columns.Type.DOUBLE;
import static dev.tideline.plan.function.Declaration.onDouble;
import static dev.tideline.plan.function.Declaration.plain;
import static dev.tideline.plan.function.SqlSignature.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** Functions of numbers. StrictMath gives the same bits on every machine, so every attempt at a piece of work agrees. */
public final class MathFunctions {
    public static final Declaration CBRT = onDouble("cbrt", StrictMath::cbrt);
    public static final Declaration SIN = onDouble("sin", value -> defined(StrictMath.sin(value), value));
    public static final Declaration COS = onDouble("cos", value -> defined(StrictMath.cos(value), value));
    public static final Declaration TAN = onDouble("tan", value -> defined(StrictMath.tan(value), value));
    public static final Declaration ASIN = onDouble("asin", value -> defined(StrictMath.asin(value), value));
    public static final Declaration ACOS = onDouble("acos", value -> defined(StrictMath.acos(value), value));
    public static final Declaration ATAN = onDouble("atan", StrictMath::atan);
    public static final Declaration ATAN2 = plain(
            sql(DOUBLE, "atan2", DOUBLE, DOUBLE), values -> StrictMath.atan2((double) values[0], (double) values[1]));
    public static final Declaration SINH = onDouble("sinh", StrictMath::sinh);
    public static final Declaration COSH = onDouble("cosh", StrictMath::cosh);
    public static final Declaration TANH = onDouble("tanh", StrictMath::tanh);

    public static final Declaration BIT_AND =
            plain(values -> (long) values[0] & (long) values[1]).neverFails();
    public static final Declaration BIT_OR =
            plain(values -> (long) values[0] | (long) values[1]).neverFails();
    public static final Declaration BIT_XOR =
            plain(values -> (long) values[0] ^ (long) values[1]).neverFails();

    private MathFunctions() {}

    /** Returns the argument, if the function is defined for it. */
    public static double require(double argument, boolean allowed, SqlState state) {
        if (!allowed) {
            throw new SqlException(state, "The function is not defined for " + argument);
        }
        return argument;
    }

    private static double defined(double result, double argument) {
        require(argument, !Double.isNaN(result) || Double.isNaN(argument), SqlState.OVERFLOW);
        return result;
    }
}
