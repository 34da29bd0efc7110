package dev.tideline.columns;

import java.math.BigInteger;

/** Unscaled decimals as 128-bit two's complement integers. */
public record WideVector(long[] high, long[] low, boolean[] nulls, int size) implements Vector {
    @Override
    public WideVector gather(int[] rows, int count) {
        long[] gatheredHigh = new long[count];
        long[] gatheredLow = new long[count];
        for (int i = 0; i < count; i++) {
            gatheredHigh[i] = high[rows[i]];
            gatheredLow[i] = low[rows[i]];
        }
        return new WideVector(gatheredHigh, gatheredLow, Nulls.gather(nulls, rows, count), count);
    }

    @Override
    public BigInteger get(int row) {
        return isNull(row) ? null : join(high[row], low[row]);
    }

    public static BigInteger join(long high, long low) {
        if (high == low >> 63) {
            return BigInteger.valueOf(low);
        }
        // Read as signed, a negative low word is 2^64 too small.
        BigInteger upper = BigInteger.valueOf(high).add(low < 0 ? BigInteger.ONE : BigInteger.ZERO);
        return upper.shiftLeft(64).add(BigInteger.valueOf(low));
    }

    /** Its values as longs, or null if one does not fit. */
    public long[] asLongs() {
        long excess = 0;
        for (int i = 0; i < size; i++) {
            excess |= high[i] ^ low[i] >> 63;
        }
        return excess == 0 ? low : null;
    }
}
