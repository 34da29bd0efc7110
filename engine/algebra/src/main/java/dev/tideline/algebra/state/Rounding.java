package dev.tideline.algebra.state;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Supplier;

/**
 * Rounds an exact result once. For a double, each method works out more bits than a double
 * holds and sets the last of them if anything was left over, which is all that rounding needs to know.
 */
public final class Rounding {
    private static final int SIGNIFICAND_BITS = 53;
    private static final int LEAST_EXPONENT = -1074;

    private Rounding() {}

    /** A signed 128-bit integer over a positive divisor, without allocating. */
    static double quotient(long high, long low, int divisor) {
        if (high < 0) {
            return -unsignedQuotient(low == 0 ? -high : ~high, -low, divisor);
        }
        return unsignedQuotient(high, low, divisor);
    }

    private static double unsignedQuotient(long high, long low, int divisor) {
        if (high == 0) {
            return low == 0 ? 0 : unsignedQuotient(low, 0, divisor) * 0x1p-64;
        }
        int zeros = Long.numberOfLeadingZeros(high);
        long top = high << zeros | low >>> 1 >>> ~zeros;
        long rest = low << zeros;
        if (divisor == 1) {
            return Math.scalb((double) (top >>> 1 | top & 1 | (rest == 0 ? 0 : 1)), 65 - zeros);
        }
        // Long division. The first step gives at least 33 bits, and the second brings them up to 63.
        long first = Long.divideUnsigned(top, divisor);
        int more = Math.max(0, Long.numberOfLeadingZeros(first) - 1);
        long dividend = (top - first * divisor) << more | rest >>> 1 >>> ~more;
        long second = dividend / divisor;
        boolean exact = second * divisor == dividend && rest << more == 0;
        return Math.scalb((double) (first << more | second | (exact ? 0 : 1)), 64 - zeros - more);
    }

    /** Takes a positive divisor. Throws if the result is out of range. */
    public static double quotient(BigInteger dividend, BigInteger divisor) {
        return quotient(new Dyadic(dividend, 0), divisor);
    }

    static double quotient(Dyadic dividend, BigInteger divisor) {
        BigInteger magnitude = dividend.integer().abs();
        int shift = Math.max(0, 64 + divisor.bitLength() - magnitude.bitLength());
        BigInteger[] division = magnitude.shiftLeft(shift).divideAndRemainder(divisor);
        double rounded = round(division[0], division[1].signum() == 0, dividend.exponent() - shift);
        return dividend.integer().signum() < 0 ? -rounded : rounded;
    }

    /** From the nearest double. If that lies halfway between two REALs, only the exact number knows which is nearer. */
    static float toReal(double nearest, Supplier<Dyadic> exact) {
        int spareBits = SIGNIFICAND_BITS - Float.PRECISION;
        double decided = nearest;
        if (Long.numberOfTrailingZeros(Double.doubleToRawLongBits(nearest)) == spareBits - 1) {
            int exponent = Math.getExponent(nearest) - SIGNIFICAND_BITS;
            Dyadic negated = new Dyadic(BigInteger.valueOf((long) Math.scalb(-nearest, -exponent)), exponent);
            decided += Math.ulp(nearest) * exact.get().plus(negated).integer().signum();
        }
        if (Float.isInfinite((float) decided)) {
            throw new SqlException(SqlState.OVERFLOW, "The aggregate is out of range for REAL.");
        }
        return (float) decided;
    }

    static double rootOfQuotient(Dyadic dividend, BigInteger divisor) {
        int shift = Math.max(0, 128 + divisor.bitLength() - dividend.integer().bitLength());
        shift += (dividend.exponent() - shift) & 1;
        BigInteger[] division = dividend.integer().shiftLeft(shift).divideAndRemainder(divisor);
        BigInteger[] root = division[0].sqrtAndRemainder();
        return round(root[0], division[1].signum() == 0 && root[1].signum() == 0, (dividend.exponent() - shift) / 2);
    }

    /** A quotient that is not negative, or its root, with the digits that a quotient of that size has. */
    static BigDecimal toNumeric(BigDecimal dividend, BigDecimal divisor, boolean root, Type type) {
        if (!root) {
            return Numerics.quotient(dividend, divisor, type.scale());
        }
        MathContext firstDigits = new MathContext(2, RoundingMode.DOWN);
        int scale =
                Numerics.scaleOfQuotient(dividend.divide(divisor, firstDigits).sqrt(firstDigits), type.scale());
        // Rounding half up needs only one digit more, cut off.
        BigInteger digits = dividend.divide(divisor, 2 * (scale + 1), RoundingMode.DOWN)
                .unscaledValue()
                .sqrt();
        return new BigDecimal(digits, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    /** Takes zero, or a number of more than 54 bits. */
    private static double round(BigInteger bits, boolean exact, int exponent) {
        if (bits.signum() == 0) {
            return 0;
        }
        int dropped = Math.max(bits.bitLength() - SIGNIFICAND_BITS, LEAST_EXPONENT - exponent);
        long kept = bits.shiftRight(dropped).longValue();
        boolean halfway = exact && bits.getLowestSetBit() == dropped - 1;
        boolean up = halfway ? (kept & 1) == 1 : bits.testBit(dropped - 1);
        double rounded = Math.scalb((double) (up ? kept + 1 : kept), exponent + dropped);
        if (Double.isInfinite(rounded)) {
            throw new SqlException(SqlState.OVERFLOW, "The aggregate is out of range for DOUBLE PRECISION.");
        }
        return rounded;
    }
}
