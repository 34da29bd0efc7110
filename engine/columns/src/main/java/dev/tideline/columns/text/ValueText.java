package dev.tideline.columns.text;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/** Values in PostgreSQL's text forms, with its errors. Only a TIMESTAMPTZ depends on the zone, which is UTC unless one is given. */
public final class ValueText {
    private ValueText() {}

    /** The value, boxed as {@link Type.Layout} describes. */
    public static Object parse(Type type, String text) {
        return parse(type, text, Zone.UTC);
    }

    public static Object parse(Type type, String text, Zone zone) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        VectorBuilder one = new VectorBuilder(type);
        parse(type, bytes, 0, bytes.length, one, zone);
        return one.build().get(0);
    }

    /** The value to store in a column, boxed. */
    public static Object parse(Column column, String text) {
        return parse(column, text, Zone.UTC);
    }

    public static Object parse(Column column, String text, Zone zone) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        VectorBuilder one = new VectorBuilder(column.type());
        parse(column, bytes, 0, bytes.length, one, zone);
        return one.build().get(0);
    }

    /** Adds the value to store in a column. */
    public static void parse(Column column, byte[] bytes, int from, int length, VectorBuilder out) {
        parse(column, bytes, from, length, out, Zone.UTC);
    }

    public static void parse(Column column, byte[] bytes, int from, int length, VectorBuilder out, Zone zone) {
        parse(column.type(), bytes, from, length, out, zone);
        if (column.refusesRounding()) {
            NumberText.checkUnrounded(
                    new BigDecimal(Utf8.string(bytes, from, from + length).strip()), column.type(), column.name());
        }
    }

    /** Adds the value that some UTF-8 bytes spell. The usual forms allocate nothing. */
    public static void parse(Type type, byte[] bytes, int from, int length, VectorBuilder out) {
        parse(type, bytes, from, length, out, Zone.UTC);
    }

    public static void parse(Type type, byte[] bytes, int from, int length, VectorBuilder out, Zone zone) {
        int to = from + length;
        if (type.kind() != Type.Kind.TEXT) {
            while (from < to && isSpace(bytes[from])) {
                from++;
            }
            while (from < to && isSpace(bytes[to - 1])) {
                to--;
            }
        }
        switch (type.kind()) {
            case BOOLEAN -> out.addLong(parseBoolean(bytes, from, to));
            case SMALLINT, INTEGER, BIGINT -> out.addLong(NumberText.parseInteger(type, bytes, from, to));
            case DECIMAL -> NumberText.parseDecimal(type, bytes, from, to, out);
            case NUMERIC -> out.add(Numerics.packExactly(NumberText.parseNumber(type, Utf8.string(bytes, from, to))));
            case DOUBLE -> out.addDouble(DoubleText.parse(bytes, from, to));
            case REAL -> out.addDouble(DoubleText.parseReal(bytes, from, to));
            case INTERVAL ->
                out.add(IntervalText.parse(Utf8.string(bytes, from, to)).pack());
            case DATE -> out.addLong(TimeText.parseDate(bytes, from, to));
            case TIMESTAMP -> out.addLong(TimeText.parseTimestamp(bytes, from, to));
            case TIMESTAMPTZ -> out.addLong(TimeText.parseMoment(bytes, from, to, zone));
            case TEXT -> {
                Utf8.check(bytes, from, to);
                out.addText(bytes, from, length);
            }
        }
    }

    /** The text of a boxed value, or null for NULL. Booleans are "t" and "f", as on the wire. */
    public static String format(Type type, Object value) {
        return format(type, value, Zone.UTC);
    }

    public static String format(Type type, Object value, Zone zone) {
        return switch (value) {
            case null -> null;
            case Long number -> formatLong(type, number, zone);
            case Double number -> DoubleText.format(number, type.kind() == Type.Kind.REAL);
            case String text -> type.isNumeric() ? Numerics.number(text, type).toPlainString() : text;
            default ->
                type.kind() == Type.Kind.INTERVAL
                        ? IntervalText.format(Interval.unpack(value))
                        : NumberText.formatDecimal(value.toString(), type.scale());
        };
    }

    /** One row's text as UTF-8, or null for NULL. */
    public static byte[] utf8(Type type, Vector vector, int row) {
        return utf8(type, vector, row, Zone.UTC);
    }

    public static byte[] utf8(Type type, Vector vector, int row, Zone zone) {
        if (vector.isNull(row)) {
            return null;
        }
        if (vector instanceof TextVector text && !type.isNumeric()) {
            int code = text.codes()[row];
            int[] offsets = text.dictionary().offsets();
            return Arrays.copyOfRange(text.dictionary().bytes(), offsets[code], offsets[code + 1]);
        }
        String ascii = vector instanceof LongVector longs
                ? formatLong(type, longs.values()[row], zone)
                : format(type, vector.get(row));
        return ascii.getBytes(StandardCharsets.ISO_8859_1);
    }

    private static String formatLong(Type type, long value, Zone zone) {
        return switch (type.kind()) {
            case BOOLEAN -> value != 0 ? "t" : "f";
            case DATE -> TimeText.formatDate(value);
            case TIMESTAMP -> TimeText.formatTimestamp(value);
            case TIMESTAMPTZ -> TimeText.formatMoment(value, zone);
            case SMALLINT, INTEGER, BIGINT, DECIMAL -> NumberText.formatDecimal(Long.toString(value), type.scale());
            case DOUBLE, REAL, TEXT, INTERVAL, NUMERIC ->
                throw new IllegalArgumentException(type + " is not held in a long");
        };
    }

    private static long parseBoolean(byte[] bytes, int from, int to) {
        String text = Utf8.string(bytes, from, to);
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
            default -> throw Utf8.invalid(SqlState.INVALID_TEXT, "boolean", text);
        };
    }

    static boolean isSpace(int character) {
        return character == ' ' || character >= '\t' && character <= '\r';
    }
}
