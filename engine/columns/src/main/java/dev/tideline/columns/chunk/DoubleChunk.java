package dev.tideline.columns.chunk;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Values;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;
import java.util.Optional;

/**
 * Doubles. Most began as short decimals, and are stored as whole tenths, hundredths and so on if all
 * but a {@linkplain OddDoubles few} come back bit for bit. Otherwise their own bits are stored. Either way a negative value is the
 * complement of its magnitude, which keeps the order, and keeps the sign of a zero.
 */
final class DoubleChunk extends OrderedChunk {
    private static final long OWN_BITS = 0;
    private static final long MAX_DIVISOR = 1_000_000_000_000_000L;
    private static final long MAX_MAGNITUDE = 1L << 51;

    /** At most one row in so many may be odd, since each costs a scan as much as dozens of others. */
    private static final int ROWS_PER_ODD_ROW = 64;

    record Decimals(long divisor, long[] numbers, int[] oddRows) {}

    private final OddDoubles odd;

    /** A power of ten, or {@link #OWN_BITS}. */
    private final long divisor;

    DoubleChunk(NullMask nulls, long divisor, PackedLongs numbers, OddDoubles odd) {
        super(nulls, numbers);
        this.odd = odd;
        this.divisor = divisor;
    }

    static void write(WireWriter out, DoubleVector vector) {
        Decimals decimals = withFewestDigits(vector, 0);
        out.writeUnsigned(decimals.divisor());
        PackedLongs.write(out, decimals.numbers(), vector.nulls(), vector.size());
    }

    /** One more digit for every row is better than any odd rows. */
    static Decimals asDecimals(DoubleVector vector) {
        Decimals decimals = withFewestDigits(vector, vector.size() / ROWS_PER_ODD_ROW);
        if (decimals.oddRows().length == 0 || decimals.divisor() == MAX_DIVISOR) {
            return decimals;
        }
        return tryToStore(vector, decimals.divisor() * 10, new long[vector.size()], 0)
                .orElse(decimals);
    }

    @Override
    public double keep(RowMask selection, ValueSet set) {
        return odd.keep(selection, set, () -> super.keep(selection, set));
    }

    @Override
    public long bytes() {
        return super.bytes() + odd.bytes();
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
        odd.patch(slice, values);
        return new DoubleVector(values, nulls.gather(slice), size);
    }

    @Override
    int compare(long number, Object value) {
        return Values.compare(divisor == OWN_BITS ? fromBits(number) : fromDecimal(number, divisor), (double) value);
    }

    private static Decimals withFewestDigits(DoubleVector vector, int mostOdd) {
        long[] numbers = new long[vector.size()];
        for (long divisor = 1; ; divisor = divisor < MAX_DIVISOR ? divisor * 10 : OWN_BITS) {
            Optional<Decimals> stored = tryToStore(vector, divisor, numbers, mostOdd);
            if (stored.isPresent()) {
                return stored.get();
            }
        }
    }

    private static Optional<Decimals> tryToStore(DoubleVector vector, long divisor, long[] numbers, int mostOdd) {
        int[] oddRows = new int[mostOdd];
        int odd = 0;
        for (int row = 0; row < numbers.length; row++) {
            double value = vector.isNull(row) ? 0 : vector.values()[row];
            // This also gives every NaN the one form that sorts above infinity.
            long bits = Double.doubleToLongBits(value);
            long magnitude = divisor == OWN_BITS ? bits & Long.MAX_VALUE : (long) Math.rint(Math.abs(value) * divisor);
            numbers[row] = magnitude ^ bits >> 63;
            if (divisor != OWN_BITS && (magnitude > MAX_MAGNITUDE || fromDecimal(numbers[row], divisor) != value)) {
                if (odd == mostOdd) {
                    return Optional.empty();
                }
                oddRows[odd++] = row;
                numbers[row] = row == 0 ? 0 : numbers[row - 1];
            }
        }
        return Optional.of(new Decimals(divisor, numbers, Arrays.copyOf(oddRows, odd)));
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
