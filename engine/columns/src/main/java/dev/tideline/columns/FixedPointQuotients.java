package dev.tideline.columns;

import static dev.tideline.columns.FixedPoints.BASE;
import static dev.tideline.columns.FixedPoints.DIGITS;
import static dev.tideline.columns.FixedPoints.MOST_SCALE;
import static dev.tideline.columns.FixedPoints.powerOfTen;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Long division of whole numbers, a digit of {@link FixedPoints} at a time. Each digit is guessed in doubles and then
 * corrected, in loops that the compiler does for eight rows at once. No product needs 128 bits: each remainder fits a long, so
 * its low word is all of it.
 */
public final class FixedPointQuotients {
    /** A double's guess at a digit is then so near that its remainder fits a long. */
    private static final long DIVISOR_LIMIT = 1L << 50;

    private final int size;
    private final long[] rests;
    private final long[] divisors;
    private final long[] factors;
    private final long[] units;
    private final FixedPoints quotients;

    private FixedPointQuotients(int size, Scratchpad scratchpad) {
        this.size = size;
        this.rests = scratchpad.longs(size);
        this.divisors = scratchpad.longs(size);
        this.factors = scratchpad.longs(size);
        this.units = scratchpad.longs(size);
        this.quotients = new FixedPoints(size);
    }

    /**
     * As {@link Numerics#quotient} rounds them, with zero under a NULL. Null if a divisor is zero, or some number has too
     * many digits.
     *
     * @param shift the dividends' scale less the divisors'
     */
    public static @Nullable FixedPoints of(
            long[] dividends, long[] divisors, int shift, int leastScale, boolean @Nullable [] nulls, int size) {
        if (Math.abs(shift) > DIGITS || leastScale < DIGITS || leastScale > MOST_SCALE) {
            return null;
        }
        try (Scratchpad scratchpad = Scratchpad.open()) {
            FixedPointQuotients work = new FixedPointQuotients(size, scratchpad);
            if (!takeSizes(dividends, Math.max(0, -shift), 0, BASE - 2, nulls, work.rests, size)
                    || !takeSizes(divisors, Math.max(0, shift), 1, DIVISOR_LIMIT, nulls, work.divisors, size)) {
                return null;
            }
            work.divide(leastScale);
            work.giveSigns(dividends, divisors);
            return work.quotients;
        }
    }

    /** Writes each value without its sign, times a power of ten, or the least under a NULL. False if one is out of range. */
    private static boolean takeSizes(
            long[] values, int digits, long least, long most, boolean @Nullable [] nulls, long[] sizes, int size) {
        System.arraycopy(values, 0, sizes, 0, size);
        for (int row = 0; nulls != null && row < size; row++) {
            sizes[row] = nulls[row] ? least : sizes[row];
        }
        long factor = powerOfTen(digits);
        long limit = most / factor;
        long signs = 0;
        for (int row = 0; row < size; row++) {
            long sign = sizes[row] >> 63;
            long unsigned = (sizes[row] ^ sign) - sign;
            signs |= unsigned | unsigned - least | limit - unsigned;
            sizes[row] = unsigned * factor;
        }
        return signs >= 0;
    }

    private void divide(int leastScale) {
        Arrays.fill(factors, 0, size, 1);
        nextDigit(quotients.whole);
        Arrays.fill(factors, 0, size, BASE);
        nextDigit(quotients.upper);
        // Most batches have no small quotient, and end here.
        if (leastScale == DIGITS && !hasSmallQuotient()) {
            roundUp(quotients.upper);
            return;
        }
        for (int row = 0; row < size; row++) {
            int scale = scaleOf(row, leastScale);
            factors[row] = powerOfTen(scale - DIGITS);
            units[row] = powerOfTen(MOST_SCALE - scale);
        }
        nextDigit(quotients.lower);
        roundUp(quotients.lower);
        for (int row = 0; row < size; row++) {
            long lower = quotients.lower[row] * units[row];
            long carry = (BASE - 1 - lower) >> 63;
            quotients.upper[row] -= carry;
            quotients.lower[row] = lower - (BASE & carry);
        }
    }

    /** Since the divisors are far below the base, no fraction's first digit is so large that rounding could carry out of it. */
    private void roundUp(long[] digits) {
        for (int row = 0; row < size; row++) {
            digits[row] += (divisors[row] - 1 - 2 * rests[row]) >>> 63;
        }
    }

    /** Multiplies each remainder by its factor, and divides. */
    private void nextDigit(long[] digits) {
        guess(rests, factors, divisors, digits, size);
        subtract(rests, factors, divisors, digits, size);
        correct(rests, divisors, digits, size);
    }

    private static void guess(long[] rests, long[] factors, long[] divisors, long[] digits, int size) {
        for (int row = 0; row < size; row++) {
            digits[row] = (long) ((double) rests[row] * (double) factors[row] / (double) divisors[row]);
        }
    }

    private static void subtract(long[] rests, long[] factors, long[] divisors, long[] digits, int size) {
        for (int row = 0; row < size; row++) {
            rests[row] = rests[row] * factors[row] - digits[row] * divisors[row];
        }
    }

    private static void correct(long[] rests, long[] divisors, long[] digits, int size) {
        for (int row = 0; row < size; row++) {
            long nearest = (long) Math.rint((double) rests[row] / (double) divisors[row]);
            long rest = rests[row] - nearest * divisors[row];
            digits[row] += nearest + (rest >> 63);
            rests[row] = rest + (divisors[row] & rest >> 63);
        }
    }

    private boolean hasSmallQuotient() {
        long signs = 0;
        for (int row = 0; row < size; row++) {
            signs |= quotients.whole[row] - 1 & -rests[row];
        }
        return signs < 0;
    }

    /** With nothing left over, more digits would be zeros. */
    private int scaleOf(int row, int leastScale) {
        return quotients.whole[row] != 0 || rests[row] == 0
                ? leastScale
                : Numerics.scaleOfQuotient(FixedPointText.digitsIn(quotients.upper[row]) - 1 - DIGITS, leastScale);
    }

    private void giveSigns(long[] dividends, long[] givenDivisors) {
        long signs = 0;
        for (int row = 0; row < size; row++) {
            factors[row] = (dividends[row] ^ givenDivisors[row]) >> 63;
            signs |= factors[row];
        }
        for (int place = 0; signs < 0 && place <= MOST_SCALE / DIGITS; place++) {
            long[] digits = quotients.digits(place).values();
            for (int row = 0; row < size; row++) {
                digits[row] = (digits[row] ^ factors[row]) - factors[row];
            }
        }
    }
}
