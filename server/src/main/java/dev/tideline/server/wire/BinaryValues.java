package dev.tideline.server.wire;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.TimeText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** PostgreSQL's binary forms. It counts time from 2000, and writes decimals in groups of four digits. */
final class BinaryValues {
    static final int EPOCH_DAYS = 10_957;
    static final long MICROS_PER_DAY = 86_400_000_000L;
    static final long EPOCH_MICROS = EPOCH_DAYS * MICROS_PER_DAY;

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
            case DATE -> since1970(in.getInt(), 1);
            case TIMESTAMP, TIMESTAMPTZ -> since1970(in.getLong(), MICROS_PER_DAY);
            case INTERVAL -> new Interval(in.getInt(12), in.getInt(8), in.getLong(0)).pack();
            case NUMERIC -> readDecimal(in);
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN -> WireMessage.utf8(bytes);
        };
    }

    /** The infinities are the extremes of their integers, and so are out of range too. */
    private static long since1970(long value, long unitsPerDay) {
        long epoch = EPOCH_DAYS * unitsPerDay;
        if (value >= Long.MAX_VALUE - epoch || !TimeText.isInRange(Math.floorDiv(value + epoch, unitsPerDay))) {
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
            BigInteger group = BigInteger.valueOf(in.getChar());
            if (group.compareTo(GROUP) >= 0) {
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a binary numeric parameter has an invalid digit");
            }
            digits = digits.multiply(GROUP).add(group);
        }
        // As in PostgreSQL, digits beyond the scale do not count.
        return new BigDecimal(sign == 0 ? digits : digits.negate(), (groups - weight - 1) * GROUP_DIGITS)
                .setScale(scale, RoundingMode.DOWN);
    }

    private static SqlException malformed() {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, "a binary parameter has the wrong length for its type");
    }
}
