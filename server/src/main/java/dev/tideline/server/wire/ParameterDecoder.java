package dev.tideline.server.wire;

import dev.tideline.columns.BinaryDecimals;
import dev.tideline.columns.NumberText;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.Planner.Parameter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;

/** Turns a parameter's bytes into a value for the planner. */
final class ParameterDecoder {
    private static final int MAX_NUMBER_LENGTH = 20_000;

    private ParameterDecoder() {}

    /** Null bytes are NULL. Text of an unknown type stays text, for the planner to read as the query suggests. */
    static Parameter decode(WireType type, boolean binary, byte[] bytes, Zone zone) {
        if (bytes == null) {
            return new Parameter(type == WireType.NUMERIC ? Type.decimal(1, 0) : type.type, null);
        }
        Object value = binary ? read(type, bytes) : parse(type, WireMessage.utf8(bytes), zone);
        return switch (value) {
            case BigDecimal number -> decimal(number);
            case String padded when type == WireType.BPCHAR -> new Parameter(type.type, unpadded(padded));
            default -> new Parameter(type.type, value);
        };
    }

    /** A CHAR's trailing spaces are no part of it as a text. */
    private static String unpadded(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    private static Object read(WireType type, byte[] bytes) {
        if (type == WireType.NUMERIC) {
            return BinaryDecimals.read(ByteBuffer.wrap(bytes));
        }
        return (type == WireType.UNKNOWN ? Type.TEXT : type.type).readBinary(bytes, 0, bytes.length);
    }

    private static Object parse(WireType type, String text, Zone zone) {
        if (type == WireType.NUMERIC) {
            return parseDecimal(text);
        }
        return type == WireType.UNKNOWN ? text : ValueText.parse(type.type, text, zone);
    }

    private static BigDecimal parseDecimal(String text) {
        if (text.length() <= MAX_NUMBER_LENGTH) {
            return NumberText.parseNumber(Type.numeric(0), NumberText.withoutSpaces(text));
        }
        throw new SqlException(
                SqlState.OVERFLOW, "a numeric parameter has more than %,d characters".formatted(MAX_NUMBER_LENGTH));
    }

    /** A decimal parameter is as wide as its value, like a literal. */
    private static Parameter decimal(BigDecimal number) {
        long scale = Math.max(0, number.scale());
        long precision = Math.max(0L, (long) number.precision() - number.scale()) + scale;
        if (precision > Type.MAX_PRECISION) {
            return new Parameter(Type.numeric((int) scale), Numerics.packExactly(number));
        }
        Type type = Type.decimal((int) Math.max(1, precision), (int) scale);
        return new Parameter(type, ValueText.parse(type, number.toPlainString()));
    }
}
