package dev.tideline.columns;

import org.jspecify.annotations.Nullable;

/**
 * Exact numbers of everyday size, for working on NUMERICs without their texts. Each is three digits in base 10^18, all
 * with its sign: one before the point and two after it. So they add without scaling, and print without wide division.
 * Whatever gives null here is left to {@link java.math.BigDecimal}. Immutable once it has been filled.
 */
public final class FixedPoints {
    public static final int DIGITS = Type.MAX_LONG_PRECISION;
    public static final int MOST_SCALE = 2 * DIGITS;
    static final long BASE = 1_000_000_000_000_000_000L;

    private static final long[] POWERS_OF_TEN = new long[DIGITS + 1];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent <= DIGITS; exponent++) {
            POWERS_OF_TEN[exponent] = 10 * POWERS_OF_TEN[exponent - 1];
        }
    }

    final long[] whole;
    final long[] upper;
    final long[] lower;

    /** All zero. */
    public FixedPoints(int size) {
        whole = new long[size];
        upper = new long[size];
        lower = new long[size];
    }

    /** Of integers, DECIMALs or NUMERICs, with zero under a NULL. Null if one has too many digits. */
    public static @Nullable FixedPoints of(Vector vector, Type type) {
        if (vector instanceof TextVector packed) {
            FixedPoints entries = packed.dictionary().numbers();
            return entries == null
                    ? FixedPointText.read(packed)
                    : entries.gather(packed.codes(), packed.size(), packed.nulls());
        }
        long[] unscaled = vector instanceof WideVector wide ? wide.asLongs() : ((LongVector) vector).values();
        if (unscaled == null || type.scale() > DIGITS) {
            return null;
        }
        FixedPoints numbers = new FixedPoints(vector.size());
        long unit = powerOfTen(type.scale());
        long factor = powerOfTen(DIGITS - type.scale());
        for (int row = 0; row < vector.size(); row++) {
            long value = vector.isNull(row) ? 0 : unscaled[row];
            long whole = value / unit;
            if (whole >= BASE || whole <= -BASE) {
                return null;
            }
            numbers.whole[row] = whole;
            numbers.upper[row] = (value - whole * unit) * factor;
        }
        return numbers;
    }

    public int size() {
        return whole.length;
    }

    /** One digit of each number. The place is 0 for the one before the point, and 1 or 2 for those after it. */
    public LongVector digits(int place) {
        return new LongVector(place == 0 ? whole : place == 1 ? upper : lower, null, size());
    }

    long digit(int row, int place) {
        return (place == 0 ? whole : place == 1 ? upper : lower)[row];
    }

    /** As NUMERICs, whose texts are made only if they are read. */
    public TextVector toNumerics(boolean @Nullable [] nulls) {
        return TextVector.oneForEachRow(new Dictionary(this), nulls);
    }

    /** As whole multiples of ten to the minus scale, which they must be. Null if one does not fit a long. */
    public long @Nullable [] toUnscaled(int scale) {
        if (scale > DIGITS) {
            return null;
        }
        long factor = powerOfTen(scale);
        long unit = powerOfTen(DIGITS - scale);
        long[] unscaled = new long[size()];
        for (int row = 0; row < unscaled.length; row++) {
            if (Math.abs(whole[row]) >= unit) {
                return null;
            }
            unscaled[row] = whole[row] * factor + upper[row] / unit;
        }
        return unscaled;
    }

    FixedPoints gather(int[] rows, int count, boolean @Nullable [] nulls) {
        if (nulls == null && count == size() && count > 0 && rows[0] == 0 && Dictionary.areConsecutive(rows, count)) {
            return this;
        }
        FixedPoints gathered = new FixedPoints(count);
        for (int i = 0; i < count; i++) {
            if (nulls == null || !nulls[i]) {
                gathered.whole[i] = whole[rows[i]];
                gathered.upper[i] = upper[rows[i]];
                gathered.lower[i] = lower[rows[i]];
            }
        }
        return gathered;
    }

    /** Minus one if the number is negative, and otherwise one. */
    long sign(int row) {
        return (whole[row] | upper[row] | lower[row]) >> 63 | 1;
    }

    /** From digits that are not negative, of which the last two may be anything below 2^63. False if it is too large. */
    boolean set(int row, long sign, long first, long second, long third) {
        if (second < BASE && third < BASE) {
            whole[row] = sign * first;
            upper[row] = sign * second;
            lower[row] = sign * third;
            return first < BASE;
        }
        long middle = second + third / BASE;
        long top = first + middle / BASE;
        whole[row] = sign * top;
        upper[row] = sign * (middle % BASE);
        lower[row] = sign * (third % BASE);
        return top < BASE;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }
}
