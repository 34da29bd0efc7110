package dev.tideline.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** PostgreSQL's binary form of a decimal, which has its digits in groups of four. */
public final class BinaryDecimals {
    static final PostgresType TYPE = new PostgresType(1700, 1231, "numeric", "numeric", -1, 'N');

    private static final int GROUP_SIZE = 10_000;
    private static final int LEAST_GROUP_BITS = 13;
    private static final BigInteger GROUP = BigInteger.valueOf(GROUP_SIZE);
    private static final int GROUP_DIGITS = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_GROUPS = 5000;

    private BinaryDecimals() {}

    /** With its length before it. */
    static void write(BigDecimal value, BinarySink out) {
        int fractionGroups = Math.ceilDiv(value.scale(), GROUP_DIGITS);
        BigInteger rest = value.abs().setScale(fractionGroups * GROUP_DIGITS).unscaledValue();
        int[] groups = new int[rest.bitLength() / LEAST_GROUP_BITS + 1];
        int count = 0;
        while (rest.signum() > 0) {
            BigInteger[] division = rest.divideAndRemainder(GROUP);
            groups[count++] = division[1].intValue();
            rest = division[0];
        }
        write(groups, count, value.signum() < 0, value.scale(), out);
    }

    /** The same for any long but the least. */
    static void write(long unscaled, int scale, BinarySink out) {
        int[] groups = new int[Long.SIZE / LEAST_GROUP_BITS + 2];
        int count = 0;
        long rest = Math.abs(unscaled);
        int oddDigits = scale % GROUP_DIGITS;
        if (oddDigits > 0 && rest > 0) {
            int unit = Math.powExact(10, oddDigits);
            groups[count++] = (int) (rest % unit) * (GROUP_SIZE / unit);
            rest /= unit;
        }
        for (; rest > 0; rest /= GROUP_SIZE) {
            groups[count++] = (int) (rest % GROUP_SIZE);
        }
        write(groups, count, unscaled < 0, scale, out);
    }

    /** @param groups the lowest first */
    private static void write(int[] groups, int count, boolean isNegative, int scale, BinarySink out) {
        int lowest = 0;
        while (lowest < count && groups[lowest] == 0) {
            lowest++;
        }
        out.int32(8 + 2 * (count - lowest))
                .int16(count - lowest)
                .int16(count == 0 ? 0 : count - Math.ceilDiv(scale, GROUP_DIGITS) - 1)
                .int16(isNegative ? NEGATIVE : 0)
                .int16(scale);
        for (int group = count - 1; group >= lowest; group--) {
            out.int16(groups[group]);
        }
    }

    public static BigDecimal read(ByteBuffer in) {
        if (in.remaining() < 8 || in.remaining() != 8 + 2 * in.getChar(0) || in.getChar(0) > MAX_GROUPS) {
            throw malformed();
        }
        int groups = in.getChar();
        int weight = in.getShort();
        int sign = in.getChar();
        int scale = in.getChar();
        if (sign != 0 && sign != NEGATIVE) {
            throw SqlException.notSupported("A DECIMAL that is NaN or infinite");
        }
        BigInteger digits = BigInteger.ZERO;
        for (int i = 0; i < groups; i++) {
            BigInteger group = BigInteger.valueOf(in.getChar());
            if (group.compareTo(GROUP) >= 0) {
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a binary numeric has an invalid digit");
            }
            digits = digits.multiply(GROUP).add(group);
        }
        // As in PostgreSQL, digits beyond the scale do not count.
        return new BigDecimal(sign == 0 ? digits : digits.negate(), (groups - weight - 1) * GROUP_DIGITS)
                .setScale(scale, RoundingMode.DOWN);
    }

    private static SqlException malformed() {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, "incorrect binary data format for type numeric");
    }
}
