package dev.tideline.columns;

import static dev.tideline.columns.FixedPoints.BASE;
import static dev.tideline.columns.FixedPoints.DIGITS;
import static dev.tideline.columns.FixedPoints.powerOfTen;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Between {@link FixedPoints} and doubles, rounding once. A fused multiply-add gives the exact error of each product. */
public final class FixedPointDoubles {
    /** PostgreSQL keeps this many digits of a double that becomes a decimal. */
    public static final int KEPT_DIGITS = 15;

    /** No greater power of ten is a double. */
    private static final int MOST_EXACT_POWER = 22;

    /** Its digits would have to be multiplied by a greater power than that. */
    private static final double TOO_SMALL = 1e-8;

    private static final double TOO_LARGE = 1e15;

    /** A sum of two doubles that is this near to a tie, as a part of the step between doubles, may be on either side of it. */
    private static final double DOUBT = 0x1p-30;

    private FixedPointDoubles() {}

    /** Each to fifteen digits, half to even, with zero under a NULL. Null if one is very large or small, or no number. */
    public static @Nullable FixedPoints of(DoubleVector doubles) {
        FixedPoints numbers = new FixedPoints(doubles.size());
        for (int row = 0; row < doubles.size(); row++) {
            double value = doubles.isNull(row) ? 0 : doubles.values()[row];
            double size = Math.abs(value);
            if (size >= TOO_SMALL && size < TOO_LARGE) {
                setRounded(size, value < 0 ? -1 : 1, numbers, row);
            } else if (size != 0) {
                return null;
            }
        }
        return numbers;
    }

    private static void setRounded(double size, long sign, FixedPoints numbers, int row) {
        // The exponent in base two leaves two choices for the scale, and this is the greater.
        int scale = Math.min(MOST_EXACT_POWER, KEPT_DIGITS - 1 - ((Math.getExponent(size) * 1233) >> 12));
        scale -= size * power(scale) >= TOO_LARGE && scale > 0 ? 1 : 0;
        double product = size * power(scale);
        double error = Math.fma(size, power(scale), -product);
        double nearest = Math.rint(product);
        boolean onlySeemsATie = Math.abs(product - nearest) == 0.5 && error != 0;
        long digits = (long) (onlySeemsATie ? product + Math.copySign(0.5, error) : nearest);
        if (scale <= DIGITS) {
            long unit = powerOfTen(scale);
            numbers.set(row, sign, digits / unit, digits % unit * powerOfTen(DIGITS - scale), 0);
        } else {
            long unit = powerOfTen(scale - DIGITS);
            numbers.set(row, sign, 0, digits / unit, digits % unit * powerOfTen(2 * DIGITS - scale));
        }
    }

    private static double power(int exponent) {
        int first = Math.min(exponent, DIGITS);
        return (double) powerOfTen(first) * (double) powerOfTen(exponent - first);
    }

    /** The nearest double to each. */
    public static double[] toDoubles(FixedPoints numbers) {
        double[] doubles = new double[numbers.size()];
        for (int row = 0; row < doubles.length; row++) {
            long sign = numbers.sign(row);
            double nearest = nearest(sign * numbers.whole[row], sign * numbers.upper[row], sign * numbers.lower[row]);
            doubles[row] = Double.isNaN(nearest) ? exactly(numbers, row).doubleValue() : (double) sign * nearest;
        }
        return doubles;
    }

    /** Works in pairs of doubles, a value and what it lacks, from the last digit to the first. NaN if it cannot be sure. */
    private static double nearest(long whole, long upper, long lower) {
        double value = (double) lower;
        double lack = (double) (lower - (long) value);
        for (int place = 1; place >= 0; place--) {
            long digit = place == 1 ? upper : whole;
            double fraction = value / (double) BASE;
            double rest = (Math.fma(-fraction, (double) BASE, value) + lack) / (double) BASE;
            double leading = (double) digit;
            // The fraction is the smaller, unless the digit is zero.
            value = leading + fraction;
            lack = (leading - value + fraction) + ((double) (digit - (long) leading) + rest);
        }
        double slack = DOUBT * Math.ulp(value);
        return value + (lack - slack) == value + (lack + slack) ? value + lack : Double.NaN;
    }

    private static BigDecimal exactly(FixedPoints numbers, int row) {
        return BigDecimal.valueOf(numbers.whole[row])
                .add(BigDecimal.valueOf(numbers.upper[row], DIGITS))
                .add(BigDecimal.valueOf(numbers.lower[row], 2 * DIGITS));
    }
}
