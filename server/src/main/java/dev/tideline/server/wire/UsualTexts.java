package dev.tideline.server.wire;

import dev.tideline.columns.Digits;
import dev.tideline.columns.TimeText;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/**
 * Writes the usual numbers and times, with no allocation. {@link ValueText} defines what the text must be. Each method
 * returns where the text ends, or {@link #RARE}.
 */
final class UsualTexts {
    /** For a value that is left to {@link ValueText}. */
    static final int RARE = -1;

    /** The room that any method needs. */
    static final int MOST_BYTES = 64;

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private final Zone zone;
    private final boolean showsIso;
    private long lastOffset;
    private byte[] offsetText = offsetText(0);

    UsualTexts(Zone zone) {
        this.zone = zone;
        this.showsIso = zone.style().showsIso();
    }

    static boolean isNumber(Type type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> true;
            default -> false;
        };
    }

    static int integer(long value, byte[] out, int at) {
        return value == Long.MIN_VALUE ? RARE : Digits.number(out, Digits.sign(out, at, value), Math.abs(value), 1);
    }

    /** Measurements mostly have few decimals. Two decimals of up to 15 digits are never the same double, so this is the shortest text. */
    static int ofDouble(double value, byte[] out, int at) {
        double size = Math.abs(value);
        long millionths = (long) (size * 1e6 + 0.5);
        if (!((size >= 1e-4 || size == 0) && size < 1e9 && (double) millionths / 1e6 == size)) {
            return RARE;
        }
        int start = Digits.sign(out, at, Double.doubleToRawLongBits(value));
        return Digits.millionths(out, Digits.number(out, start, millionths / 1_000_000, 1), millionths % 1_000_000);
    }

    /** Sums have 38 digits, and seldom need more than a long. */
    static int ofWide(Type type, long high, long low, byte[] out, int at) {
        if (type.kind() == Type.Kind.UUID) {
            return Digits.uuid(out, at, high ^ Long.MIN_VALUE, low);
        }
        return type.kind() == Type.Kind.DECIMAL && high == low >> 63 && type.scale() <= Type.MAX_LONG_PRECISION
                ? decimal(low, type.scale(), out, at)
                : RARE;
    }

    int ofLong(Type type, long value, byte[] out, int at) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> decimal(value, type.scale(), out, at);
            case BOOLEAN -> {
                out[at] = (byte) (value == 0 ? 'f' : 't');
                yield at + 1;
            }
            case DATE -> showsIso ? date(value, out, at) : RARE;
            case TIMESTAMP -> showsIso ? timestamp(value, out, at) : RARE;
            case TIMESTAMPTZ -> showsIso ? moment(value, out, at) : RARE;
            default -> RARE;
        };
    }

    private static int decimal(long unscaled, int scale, byte[] out, int at) {
        if (scale == 0 || unscaled == Long.MIN_VALUE) {
            return integer(unscaled, out, at);
        }
        long size = Math.abs(unscaled);
        long unit = Math.powExact(10L, scale);
        int point = Digits.number(out, Digits.sign(out, at, unscaled), size / unit, 1);
        out[point] = '.';
        return Digits.number(out, point + 1, size % unit, scale);
    }

    private static int date(long day, byte[] out, int at) {
        if (day < FIRST_DAY || day > LAST_DAY) {
            return RARE;
        }
        LocalDate date = LocalDate.ofEpochDay(day);
        return Digits.date(out, at, date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }

    private static int timestamp(long micros, byte[] out, int at) {
        int space = date(Math.floorDiv(micros, MICROS_PER_DAY), out, at);
        if (space == RARE) {
            return RARE;
        }
        long time = Math.floorMod(micros, MICROS_PER_DAY);
        out[space] = ' ';
        return Digits.millionths(
                out, Digits.clock(out, space + 1, (int) (time / MICROS_PER_SECOND)), time % MICROS_PER_SECOND);
    }

    private int moment(long moment, byte[] out, int at) {
        if (moment < MICROS_PER_DAY || moment >= (LAST_DAY - 1) * MICROS_PER_DAY) {
            return RARE;
        }
        long offset = zone.localTimes().amountAt(moment);
        if (offset != lastOffset) {
            lastOffset = offset;
            offsetText = offsetText(offset);
        }
        int end = timestamp(moment + offset, out, at);
        if (end == RARE) {
            return RARE;
        }
        System.arraycopy(offsetText, 0, out, end, offsetText.length);
        return end + offsetText.length;
    }

    private static byte[] offsetText(long micros) {
        return TimeText.formatOffset(micros / MICROS_PER_SECOND).getBytes(StandardCharsets.UTF_8);
    }
}
