package dev.tideline.columns.table;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A word for each value, which is the same in every type that a {@link Widening} can give it. They must never change. */
final class ValueWords {
    private static final long PER_DECIMAL = 0x9E3779B97F4A7C15L;

    private ValueWords() {}

    /** Tells types apart under which the same word is another value. */
    static long ofType(Type type) {
        boolean isNumber = type.isInteger() || type.kind() == Type.Kind.DECIMAL || type.layout() == Type.Layout.DOUBLE;
        return isNumber ? 0 : type.kind().name().hashCode();
    }

    static long of(long digits, int scale) {
        long rest = digits;
        int decimals = scale;
        for (; decimals > 0 && rest % 10 == 0; decimals--) {
            rest /= 10;
        }
        return rest + decimals * PER_DECIMAL;
    }

    static long of(long high, long low, int scale) {
        if (high == low >> (Long.SIZE - 1)) {
            return of(low, scale);
        }
        // 2^64 leaves 1 when divided by 5.
        boolean endsInZero = (low & 1) == 0 && (high % 5 + Long.remainderUnsigned(low, 5)) % 5 == 0;
        if (scale <= 0 || !endsInZero) {
            return RowHash.mix(RowHash.mix(high + PER_DECIMAL) + low) + scale * PER_DECIMAL;
        }
        byte[] digits =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        BigInteger tenth = new BigInteger(digits).divide(BigInteger.TEN);
        return of(tenth.shiftRight(Long.SIZE).longValue(), tenth.longValue(), scale - 1);
    }

    static long of(double value) {
        long bits = Double.doubleToLongBits(value);
        int whole = (int) value;
        return bits == Double.doubleToLongBits(whole) ? whole : bits - PER_DECIMAL;
    }
}
