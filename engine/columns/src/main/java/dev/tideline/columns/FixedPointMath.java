package dev.tideline.columns;

import static dev.tideline.columns.FixedPoints.BASE;
import static dev.tideline.columns.FixedPoints.DIGITS;
import static dev.tideline.columns.FixedPoints.powerOfTen;

import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Exact arithmetic on {@link FixedPoints}. Each method gives null if some result does not fit, or is an error. */
public final class FixedPointMath {
    /** 2^123 over the base, unsigned. */
    private static final long RECIPROCAL =
            BigInteger.ONE.shiftLeft(123).divide(BigInteger.valueOf(BASE)).longValue();

    private static final int MOST_HIGH_BITS = 56;

    private FixedPointMath() {}

    public static @Nullable FixedPoints add(FixedPoints first, FixedPoints second, boolean subtracts) {
        FixedPoints sums = new FixedPoints(first.size());
        long direction = subtracts ? -1 : 1;
        for (int row = 0; row < sums.size(); row++) {
            long lower = first.lower[row] + direction * second.lower[row];
            long upper = first.upper[row] + direction * second.upper[row] + lower / BASE;
            long whole = first.whole[row] + direction * second.whole[row] + upper / BASE;
            lower %= BASE;
            upper %= BASE;
            // The first digit that is not zero has the sign, and later ones may have to borrow from it.
            long sign = (whole != 0 ? whole : upper != 0 ? upper : lower) >> 63 | 1;
            long third = sign * lower;
            long middle = sign * upper + (third >> 63);
            if (!sums.set(
                    row,
                    sign,
                    sign * whole + (middle >> 63),
                    middle + (BASE & middle >> 63),
                    third + (BASE & third >> 63))) {
                return null;
            }
        }
        return sums;
    }

    public static @Nullable FixedPoints multiply(FixedPoints first, FixedPoints second) {
        FixedPoints products = new FixedPoints(first.size());
        // The first is for what would overflow, and the last two for what would be lost.
        long[] digits = new long[6];
        for (int row = 0; row < products.size(); row++) {
            Arrays.fill(digits, 0);
            for (int place = 0; place < 3; place++) {
                long factor = Math.abs(first.digit(row, place));
                for (int other = 0; factor != 0 && other < 3; other++) {
                    addProduct(factor, Math.abs(second.digit(row, other)), digits, place + other);
                }
            }
            if ((digits[0] | digits[4] | digits[5]) != 0
                    || !products.set(row, first.sign(row) * second.sign(row), digits[1], digits[2], digits[3])) {
                return null;
            }
        }
        return products;
    }

    /** Adds the two digits of a product at this place and the next. */
    private static void addProduct(long first, long second, long[] digits, int place) {
        addWide(Math.multiplyHigh(first, second), first * second, digits, place);
    }

    /**
     * Totals of 128 bits, each in units of one of the three digits.
     *
     * @param place as for {@link FixedPoints#digits}
     */
    public static @Nullable FixedPoints ofTotals(long[] high, long[] low, int place) {
        FixedPoints numbers = new FixedPoints(high.length);
        long[] digits = new long[4];
        for (int row = 0; row < high.length; row++) {
            long sign = high[row] >> 63 | 1;
            long size = sign > 0 ? high[row] : low[row] == 0 ? -high[row] : ~high[row];
            if (size >>> MOST_HIGH_BITS != 0) {
                return null;
            }
            Arrays.fill(digits, 0);
            addWide(size, sign * low[row], digits, place);
            if (digits[0] != 0 || !numbers.set(row, sign, digits[1], digits[2], digits[3])) {
                return null;
            }
        }
        return numbers;
    }

    /** Adds a number that is below 2^120 at this place and the next. */
    private static void addWide(long high, long low, long[] digits, int place) {
        long carry = Math.unsignedMultiplyHigh(high << 5 | low >>> 59, RECIPROCAL);
        long rest = low - carry * BASE;
        for (; rest >= BASE; rest -= BASE) {
            carry++;
        }
        digits[place] += carry;
        digits[place + 1] += rest;
    }

    /** To so many digits after the point, from none to eighteen. The mode is HALF_UP, DOWN, FLOOR or CEILING. */
    public static @Nullable FixedPoints round(FixedPoints numbers, int scale, RoundingMode mode) {
        FixedPoints rounded = new FixedPoints(numbers.size());
        long unit = powerOfTen(DIGITS - scale);
        for (int row = 0; row < rounded.size(); row++) {
            long sign = numbers.sign(row);
            long upper = sign * numbers.upper[row];
            long lower = sign * numbers.lower[row];
            long dropped = upper % unit;
            boolean grows = mode == RoundingMode.HALF_UP
                    ? 2 * dropped + (2 * lower >= BASE ? 1 : 0) >= unit
                    : mode == (sign < 0 ? RoundingMode.FLOOR : RoundingMode.CEILING) && (dropped | lower) != 0;
            if (!rounded.set(row, sign, sign * numbers.whole[row], upper - dropped + (grows ? unit : 0), 0)) {
                return null;
            }
        }
        return rounded;
    }
}
