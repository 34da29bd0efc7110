package dev.tideline.columns;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** PostgreSQL's binary form of a decimal, which has its digits in groups of four. */
public final class BinaryDecimals {
    static final PostgresType TYPE = new PostgresType(1700, 1231, "numeric", "numeric", -1, 'N');

    private static final BigInteger GROUP = BigInteger.valueOf(10_000);
    private static final int GROUP_DIGITS = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_GROUPS = 5000;

    private BinaryDecimals() {}

    /** With its length before it. */
    static void write(BigDecimal value, BinarySink out) {
        int fractionGroups = Math.ceilDiv(value.scale(), GROUP_DIGITS);
        Deque<Integer> groups = new ArrayDeque<>();
        BigInteger rest = value.abs().setScale(fractionGroups * GROUP_DIGITS).unscaledValue();
        while (rest.signum() > 0) {
            BigInteger[] division = rest.divideAndRemainder(GROUP);
            groups.addFirst(division[1].intValue());
            rest = division[0];
        }
        int weight = groups.isEmpty() ? 0 : groups.size() - fractionGroups - 1;
        while (!groups.isEmpty() && groups.getLast() == 0) {
            groups.removeLast();
        }
        out.int32(8 + 2 * groups.size())
                .int16(groups.size())
                .int16(weight)
                .int16(value.signum() < 0 ? NEGATIVE : 0)
                .int16(value.scale());
        groups.forEach(out::int16);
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
