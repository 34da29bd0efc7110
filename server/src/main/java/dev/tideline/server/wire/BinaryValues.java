package dev.tideline.server.wire;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** PostgreSQL's binary forms. It counts time from 2000, and writes decimals in groups of four digits. */
final class BinaryValues {
    static final int EPOCH_DAYS = 10_957;
    static final long EPOCH_MICROS = EPOCH_DAYS * 86_400_000_000L;

    private static final BigInteger GROUP = BigInteger.valueOf(10_000);
    private static final int GROUP_DIGITS = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_GROUPS = 5000;

    private BinaryValues() {}

    static void writeDecimal(MessageWriter out, BigDecimal value) {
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
        out.int16(groups.size())
                .int16(weight)
                .int16(value.signum() < 0 ? NEGATIVE : 0)
                .int16(value.scale());
        groups.forEach(out::int16);
    }

    /** The value, boxed as {@link Type.Layout} describes, except that a decimal is a {@link BigDecimal}. */
    static Object read(WireType type, byte[] bytes) {
        if (type.bytes > 0 && bytes.length != type.bytes) {
            throw malformed();
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return switch (type) {
            case BOOL -> in.get() == 0 ? 0L : 1L;
            case INT2 -> (long) in.getShort();
            case INT4 -> (long) in.getInt();
            case INT8 -> in.getLong();
            case FLOAT4 -> (double) in.getFloat();
            case FLOAT8 -> in.getDouble();
            case DATE -> finite(in.getInt(), Integer.MIN_VALUE, Integer.MAX_VALUE, EPOCH_DAYS);
            case TIMESTAMP -> finite(in.getLong(), Long.MIN_VALUE, Long.MAX_VALUE, EPOCH_MICROS);
            case INTERVAL -> new Interval(in.getInt(12), in.getInt(8), in.getLong(0)).pack();
            case NUMERIC -> readDecimal(in);
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN -> WireMessage.utf8(bytes);
        };
    }

    private static long finite(long value, long minusInfinity, long infinity, long epoch) {
        if (value == minusInfinity || value >= infinity - epoch) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "a date or timestamp parameter is out of range");
        }
        return value + epoch;
    }

    private static BigDecimal readDecimal(ByteBuffer in) {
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
            digits = digits.multiply(GROUP).add(BigInteger.valueOf(in.getChar()));
        }
        BigDecimal value = new BigDecimal(sign == 0 ? digits : digits.negate(), (groups - weight - 1) * GROUP_DIGITS)
                .stripTrailingZeros();
        return value.setScale(Math.max(scale, value.scale()));
    }

    private static SqlException malformed() {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, "a binary parameter has the wrong length for its type");
    }
}
