package dev.tideline.operators.expression;

import dev.tideline.columns.FixedPointMath;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.stream.LongStream;

/** The types that hold a whole number of some unit: integers, decimals, dates and timestamps. */
final class Exact {
    static final long MICROS_PER_DAY = 86_400_000_000L;

    private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(Type.MAX_LONG_PRECISION + 1)
            .toArray();

    private Exact() {}

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** The least long that the type can hold. */
    static long least(Type type) {
        return switch (type.kind()) {
            case DECIMAL -> -greatest(type);
            case DATE -> FIRST_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> FIRST_DAY * MICROS_PER_DAY;
            default -> ~greatest(type);
        };
    }

    static long greatest(Type type) {
        return switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case DECIMAL -> type.layout() == Type.Layout.LONG ? powerOfTen(type.precision()) - 1 : Long.MAX_VALUE;
            case DATE -> LAST_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> InfiniteTimes.MICROS - 1;

            default -> Long.MAX_VALUE;
        };
    }

    static long checked(long value, Type type) {
        if (value < least(type) || value > greatest(type)) {
            throw outOfRange(type);
        }
        return value;
    }

    static BigDecimal number(Object value, Type type) {
        return Numerics.number(value, type);
    }

    /** Rounds half away from zero, unless the type is NUMERIC, and fails if the result does not fit. */
    static Object box(BigDecimal number, Type type) {
        if (type.isNumeric()) {
            return Numerics.pack(number);
        }
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
        BigInteger unscaled = rounded.unscaledValue();
        if (type.layout() == Type.Layout.WIDE) {
            if (rounded.precision() <= type.precision()) {
                return unscaled;
            }
        } else if (unscaled.bitLength() < Long.SIZE) {
            return checked(unscaled.longValue(), type);
        }
        throw outOfRange(type);
    }

    /** The vector's values as longs, or null if one does not fit. */
    static long[] longs(Vector vector) {
        return vector instanceof WideVector wide
                ? wide.asLongs()
                : vector instanceof LongVector longs ? longs.values() : null;
    }

    /** Rounds as {@link #box} does. Null if there are no numbers, or they must be boxed to tell whether they fit. */
    static Vector vector(FixedPoints numbers, boolean[] nulls, Type type) {
        if (numbers == null || type.isNumeric()) {
            return numbers == null ? null : numbers.toNumerics(nulls);
        }
        FixedPoints rounded = type.scale() > FixedPoints.DIGITS
                ? null
                : FixedPointMath.round(numbers, type.scale(), RoundingMode.HALF_UP);
        long[] unscaled = rounded == null ? null : rounded.toUnscaled(type.scale());
        return unscaled == null ? null : vector(unscaled, nulls, numbers.size(), type);
    }

    /** Makes a vector of the type, or fails if a value is out of its range. */
    static Vector vector(long[] values, boolean[] nulls, int size, Type type) {
        if (type.layout() == Type.Layout.WIDE) {
            long[] high = new long[size];
            for (int i = 0; i < size; i++) {
                high[i] = values[i] >> 63;
            }
            return new WideVector(high, values, nulls, size);
        }
        long least = least(type);
        long greatest = greatest(type);
        long magnitudes = least == Long.MIN_VALUE ? 0 : LongArithmetic.magnitude(values, size);
        for (int i = 0; i < size && (magnitudes > greatest || ~magnitudes < least); i++) {
            if ((values[i] < least || values[i] > greatest) && !Masks.isSet(nulls, i)) {
                throw outOfRange(type);
            }
        }
        return new LongVector(values, nulls, size);
    }

    /** Multiplies by a power of ten. Null if there are no values, or a product does not fit a long. */
    static long[] scaleUp(long[] values, int size, int digits) {
        if (values == null || digits == 0) {
            return values;
        }
        if (digits > Type.MAX_LONG_PRECISION) {
            return null;
        }
        long factor = powerOfTen(digits);
        long[] scaled = new long[size];
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            scaled[i] = values[i] * factor;
            overflow |= Math.multiplyHigh(values[i], factor) ^ scaled[i] >> 63;
        }
        return overflow == 0 ? scaled : null;
    }

    static SqlException outOfRange(Type type) {

        return new SqlException(
                type.isTime() ? SqlState.DATETIME_OVERFLOW : SqlState.OVERFLOW, "A value is out of range for " + type);
    }

    static SqlException divisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
}
