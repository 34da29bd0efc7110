package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;

/**
 * Works in 128 bits without boxing. An average has 18 digits after the point, so whatever meets one soon outgrows a long.
 * Each method gives null if it cannot be sure of the result, which is then worked out row by row.
 */
final class WideArithmetic {
    /** A number whose high word is smaller than this in magnitude has at most 38 digits. */
    private static final long SAFE_HIGH_WORD = 1L << 62;

    /** Two to this power has 38 digits. */
    private static final int SAFE_BITS = 126;

    private WideArithmetic() {}

    /** Multiplies by a power of ten. */
    static WideVector scaleUp(Vector source, int digits) {
        if (digits == 0 && source instanceof WideVector wide) {
            return wide;
        }
        int size = source.size();
        int last = Math.min(digits, Type.MAX_LONG_PRECISION);
        long[] values = digits < 0 ? null : Exact.scaleUp(Exact.longs(source), size, digits - last);
        if (values == null) {
            return null;
        }
        long factor = Exact.powerOfTen(last);
        long[] high = new long[size];
        long[] low = new long[size];
        for (int i = 0; i < size; i++) {
            high[i] = Math.multiplyHigh(values[i], factor);
            low[i] = values[i] * factor;
        }
        return new WideVector(high, low, source.nulls(), size);
    }

    /** Multiplies, if one side fits longs and the lengths of both show that no product has more than 38 digits. */
    static WideVector multiply(Vector first, Vector second, boolean[] nulls) {
        boolean swaps = Exact.longs(second) == null;
        long[] narrow = Exact.longs(swaps ? first : second);
        WideVector wide = scaleUp(swaps ? second : first, 0);
        int size = first.size();
        if (narrow == null || bits(wide) + LongArithmetic.bits(narrow, size) > SAFE_BITS) {
            return null;
        }
        long[] high = new long[size];
        long[] low = new long[size];
        for (int i = 0; i < size; i++) {
            long word = wide.low()[i];
            // Read as unsigned, a negative factor is 2^64 too large.
            high[i] =
                    Math.unsignedMultiplyHigh(word, narrow[i]) + wide.high()[i] * narrow[i] - (word & narrow[i] >> 63);
            low[i] = word * narrow[i];
        }
        return new WideVector(high, low, nulls, size);
    }

    /** No value's size exceeds two to this power. */
    private static int bits(WideVector wide) {
        long[] longs = wide.asLongs();
        return longs != null
                ? LongArithmetic.bits(longs, wide.size())
                : Long.SIZE + LongArithmetic.bits(wide.high(), wide.size());
    }

    /** Adds or subtracts numbers of one scale. */
    static WideVector add(WideVector first, WideVector second, boolean subtracts, boolean[] nulls) {
        if (first == null || second == null) {
            return null;
        }
        int size = first.size();
        long[] high = new long[size];
        long[] low = new long[size];
        for (int i = 0; i < size; i++) {
            long firstLow = first.low()[i];
            if (subtracts) {
                low[i] = firstLow - second.low()[i];
                high[i] = first.high()[i] - second.high()[i] - (Long.compareUnsigned(firstLow, low[i]) < 0 ? 1 : 0);
            } else {
                low[i] = firstLow + second.low()[i];
                high[i] = first.high()[i] + second.high()[i] + (Long.compareUnsigned(low[i], firstLow) < 0 ? 1 : 0);
            }
            // Two numbers of 38 digits that wrap 128 bits land beyond this bound too.
            if (high[i] >= SAFE_HIGH_WORD || high[i] <= -SAFE_HIGH_WORD) {
                return null;
            }
        }
        return new WideVector(high, low, nulls, size);
    }
}
