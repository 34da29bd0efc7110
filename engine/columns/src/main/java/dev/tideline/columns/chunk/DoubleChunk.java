package dev.tideline.columns.chunk;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.wire.WireWriter;

/**
 * Doubles. Most began as short decimals, and are stored as whole tenths, hundredths and so on if every
 * one comes back bit for bit. Otherwise their own bits are stored. Either way a negative value is the
 * complement of its magnitude, which keeps the order, and keeps the sign of a zero.
 */
final class DoubleChunk extends OrderedChunk {
    private static final long OWN_BITS = 0;
    private static final long MAX_DIVISOR = 1_000_000_000_000_000L;
    private static final long MAX_MAGNITUDE = 1L << 51;

    /** A power of ten, or {@link #OWN_BITS}. */
    private final long divisor;

    DoubleChunk(NullMask nulls, long divisor, PackedLongs numbers) {
        super(nulls, numbers);
        this.divisor = divisor;
    }

    static void write(WireWriter out, DoubleVector vector) {
        long[] numbers = new long[vector.size()];
        long divisor = 1;
        while (!tryToStore(vector, divisor, numbers)) {
            divisor = divisor < MAX_DIVISOR ? divisor * 10 : OWN_BITS;
        }
        out.writeUnsigned(divisor);
        PackedLongs.write(out, numbers, vector.nulls(), vector.size());
    }

    @Override
    public DoubleVector read(Slice slice) {
        long[] stored = numbers.gather(slice, slice.scratch);
        double[] values = slice.newDoubles();
        int size = slice.size();
        if (divisor == OWN_BITS) {
            for (int i = 0; i < size; i++) {
                values[i] = fromBits(stored[i]);
            }
        } else if (PackedLongs.SIMD) {
            divideByMultiplying(stored, divisor, values, size);
        } else {
            double exactDivisor = divisor;
            for (int i = 0; i < size; i++) {
                values[i] = fromDecimal(stored[i], exactDivisor);
            }
        }
        return new DoubleVector(values, nulls.gather(slice), size);
    }

    @Override
    int compare(long number, Object value) {
        return Values.compare(divisor == OWN_BITS ? fromBits(number) : fromDecimal(number, divisor), (double) value);
    }

    private static boolean tryToStore(DoubleVector vector, long divisor, long[] numbers) {
        for (int row = 0; row < numbers.length; row++) {
            double value = vector.isNull(row) ? 0 : vector.values()[row];
            // This also gives every NaN the one form that sorts above infinity.
            long bits = Double.doubleToLongBits(value);
            long magnitude = divisor == OWN_BITS ? bits & Long.MAX_VALUE : (long) Math.rint(Math.abs(value) * divisor);
            numbers[row] = magnitude ^ bits >> 63;
            if (divisor != OWN_BITS && (magnitude > MAX_MAGNITUDE || fromDecimal(numbers[row], divisor) != value)) {
                return false;
            }
        }
        return true;
    }

    private static double fromDecimal(long number, double divisor) {
        long sign = number >> 63;
        return (number ^ sign) / divisor * (sign | 1);
    }

    /**
     * The same bits as {@link #fromDecimal}, without its slow division, for processors that fuse multiply and add.
     * The corrected quotient is off by under 2^-52 of its last place before rounding, and no quotient by a divisor
     * below 2^50 lies that close to a tie.
     */
    private static void divideByMultiplying(long[] numbers, double divisor, double[] values, int count) {
        double reciprocal = 1 / divisor;
        for (int i = 0; i < count; i++) {
            long sign = numbers[i] >> 63;
            double magnitude = numbers[i] ^ sign;
            double estimate = magnitude * reciprocal;
            values[i] = Math.fma(Math.fma(-estimate, divisor, magnitude), reciprocal, estimate) * (sign | 1);
        }
    }

    private static double fromBits(long number) {
        return Double.longBitsToDouble(number ^ number >> 63 >>> 1);
    }
}
