package dev.tideline.server.wire;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TimeText;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.nio.charset.StandardCharsets;

/** Writes the usual numbers and times straight into a message, with no allocation. {@link ValueText} defines what the text must be. */
final class UsualTexts {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final int REMEMBERED_DAYS = 128;

    private final MessageWriter out;
    private final Zone zone;
    private final long[] days = new long[REMEMBERED_DAYS];
    private final byte[][] dayTexts = new byte[REMEMBERED_DAYS][];

    private long lastOffset;
    private byte[] offsetText = offsetText(0);

    UsualTexts(MessageWriter out, Zone zone) {
        this.out = out;
        this.zone = zone;
    }

    /** False for a rare value, of which it has written nothing. */
    boolean wrote(Type type, Vector vector, int row) {
        if (vector instanceof LongVector longs) {
            return wroteLong(type, longs.values()[row]);
        }
        if (vector instanceof DoubleVector doubles) {
            return type.kind() == Type.Kind.DOUBLE && wroteDouble(doubles.values()[row]);
        }
        return vector instanceof WideVector wide && wroteWide(type, wide.high()[row], wide.low()[row]);
    }

    private boolean wroteLong(Type type, long value) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> wroteNumber(value, type.scale());
            case BOOLEAN -> {
                out.int8(value == 0 ? 'f' : 't');
                yield true;
            }
            default -> wroteTime(type, value);
        };
    }

    private boolean wroteTime(Type type, long value) {
        if (value < 0
                || value > Long.MAX_VALUE - MICROS_PER_DAY
                || (type.kind() == Type.Kind.TIMESTAMPTZ && value < MICROS_PER_DAY)) {
            return false;
        }
        switch (type.kind()) {
            case DATE -> out.bytes(dayText(value));
            case TIMESTAMP -> writeTimestamp(value);
            case TIMESTAMPTZ -> writeMoment(value);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Sums have 38 digits, and seldom need more than a long. */
    private boolean wroteWide(Type type, long high, long low) {
        if (type.kind() == Type.Kind.UUID) {
            out.uuid(high ^ Long.MIN_VALUE, low);
            return true;
        }
        return type.kind() == Type.Kind.DECIMAL
                && high == low >> 63
                && type.scale() <= Type.MAX_LONG_PRECISION
                && wroteNumber(low, type.scale());
    }

    private boolean wroteNumber(long unscaled, int scale) {
        if (unscaled == Long.MIN_VALUE) {
            return false;
        }
        long size = Math.abs(unscaled);
        out.signOf(unscaled);
        if (scale == 0) {
            out.digits(size, 1);
        } else {
            long unit = Math.powExact(10L, scale);
            out.digits(size / unit, 1).int8('.').digits(size % unit, scale);
        }
        return true;
    }

    /** Measurements mostly have few decimals. Two decimals of up to 15 digits are never the same double, so this is the shortest text. */
    private boolean wroteDouble(double value) {
        double size = Math.abs(value);
        long millionths = (long) (size * 1e6 + 0.5);
        if (!((size >= 1e-4 || size == 0) && size < 1e9 && (double) millionths / 1e6 == size)) {
            return false;
        }
        out.signOf(Double.doubleToRawLongBits(value))
                .digits(millionths / 1_000_000, 1)
                .millionths(millionths % 1_000_000);
        return true;
    }

    private void writeTimestamp(long micros) {
        out.bytes(dayText(micros / MICROS_PER_DAY)).int8(' ').clock((int)
                (micros % MICROS_PER_DAY / MICROS_PER_SECOND));
        out.millionths(micros % MICROS_PER_SECOND);
    }

    private void writeMoment(long moment) {
        long offset = zone.localTimes().amountAt(moment);
        if (offset != lastOffset) {
            lastOffset = offset;
            offsetText = offsetText(offset);
        }
        writeTimestamp(moment + offset);
        out.bytes(offsetText);
    }

    private static byte[] offsetText(long micros) {
        return TimeText.formatOffset(micros / MICROS_PER_SECOND).getBytes(StandardCharsets.UTF_8);
    }

    private byte[] dayText(long day) {
        int slot = (int) (day % REMEMBERED_DAYS);
        if (dayTexts[slot] == null || days[slot] != day) {
            days[slot] = day;
            dayTexts[slot] = ValueText.format(Type.DATE, day).getBytes(StandardCharsets.UTF_8);
        }
        return dayTexts[slot];
    }
}
