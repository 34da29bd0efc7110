package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PostgresType;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TimeText;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes RowDescription and DataRow messages. The usual values go straight into the buffer, with no allocation. */
final class RowEncoder {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final int REMEMBERED_DAYS = 128;

    private final MessageWriter out;
    private final List<Column> columns;
    private final Type[] types;
    private final boolean[] binary;
    private final Zone zone;
    private final long[] days = new long[REMEMBERED_DAYS];
    private final byte[][] dayTexts = new byte[REMEMBERED_DAYS][];

    private long lastOffset;
    private byte[] offsetText = offsetText(0);

    RowEncoder(MessageWriter out, List<Column> columns, FormatCodes formats, Zone zone) {
        this.zone = zone;
        this.out = out;
        this.columns = columns;
        this.types = new Type[columns.size()];
        this.binary = formats.forEach(columns.size());
        for (int i = 0; i < types.length; i++) {
            types[i] = columns.get(i).type();
        }
    }

    void describe() {
        out.begin('T').int16(types.length);
        for (int i = 0; i < types.length; i++) {
            PostgresType type = types[i].postgres();
            out.string(columns.get(i).name()).int32(0).int16(0);
            out.int32(type.oid()).int16(type.bytes()).int32(types[i].modifier());
            out.int16(binary[i] ? 1 : 0);
        }
        out.end();
    }

    void write(Batch batch) {
        Vector[] vectors = batch.columns().toArray(Vector[]::new);
        for (int row = 0; row < batch.size(); row++) {
            Cancellation.check();
            writeRow(vectors, row);
        }
    }

    private void writeRow(Vector[] vectors, int row) {
        out.begin('D').int16(vectors.length);
        for (int column = 0; column < vectors.length; column++) {
            Vector vector = vectors[column];
            if (vector.isNull(row)) {
                out.int32(-1);
                continue;
            }
            if (binary[column]) {
                types[column].writeBinary(vector, row, out);
            } else if (vector instanceof TextVector text) {
                writeText(types[column], text, row);
            } else {
                int length = out.beginLength();
                if (!(vector instanceof LongVector longs && wroteUsual(types[column], longs.values()[row])
                        || vector instanceof DoubleVector doubles
                                && types[column].kind() == Type.Kind.DOUBLE
                                && wroteUsual(doubles.values()[row]))) {
                    out.bytes(ValueText.utf8(types[column], vector, row, zone));
                }
                out.endLength(length);
            }
        }
        out.end();
    }

    /** Leaves the rare values to {@link ValueText}, which defines what the text must be. */
    private boolean wroteUsual(Type type, long value) {
        if (value < 0
                || value > Long.MAX_VALUE - MICROS_PER_DAY
                || type.kind() == Type.Kind.TIMESTAMPTZ && value < MICROS_PER_DAY) {
            return false;
        }
        switch (type.kind()) {
            case BOOLEAN -> out.int8(value == 0 ? 'f' : 't');
            case DATE -> out.bytes(dayText(value));
            case TIMESTAMP -> writeTimestamp(value);
            case TIMESTAMPTZ -> writeMoment(value);
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> writeNumber(value, type.scale());
            default -> {
                return false;
            }
        }
        return true;
    }

    private void writeNumber(long unscaled, int scale) {
        if (scale == 0) {
            out.digits(unscaled, 1);
        } else {
            long unit = Math.powExact(10L, scale);
            out.digits(unscaled / unit, 1).int8('.').digits(unscaled % unit, scale);
        }
    }

    /** Measurements mostly have few decimals. Two decimals of up to 15 digits are never the same double, so this is the shortest text. */
    private boolean wroteUsual(double value) {
        long tenThousandths = (long) (value * 10_000 + 0.5);
        if (!(value > 0 && value < 1e10 && tenThousandths / 10_000.0 == value)) {
            return false;
        }
        out.digits(tenThousandths / 10_000, 1);
        writeFraction(tenThousandths % 10_000, 4);
        return true;
    }

    private void writeTimestamp(long micros) {
        out.bytes(dayText(micros / MICROS_PER_DAY)).int8(' ').clock((int)
                (micros % MICROS_PER_DAY / MICROS_PER_SECOND));
        writeFraction(micros % MICROS_PER_SECOND, 6);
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

    /** Without trailing zeros. */
    private void writeFraction(long fraction, int width) {
        if (fraction != 0) {
            for (; fraction % 10 == 0; fraction /= 10) {
                width--;
            }
            out.int8('.').digits(fraction, width);
        }
    }

    private byte[] dayText(long day) {
        int slot = (int) (day % REMEMBERED_DAYS);
        if (dayTexts[slot] == null || days[slot] != day) {
            days[slot] = day;
            dayTexts[slot] = ValueText.format(Type.DATE, day).getBytes(StandardCharsets.UTF_8);
        }
        return dayTexts[slot];
    }

    private void writeText(Type type, TextVector text, int row) {
        if (type.isHeldAsItsText()) {
            Type.TEXT.writeBinary(text, row, out);
        } else {
            byte[] bytes = ValueText.utf8(type, text, row, zone);
            out.value(bytes, 0, bytes.length);
        }
    }
}
