package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.util.Locale;

/** Held as 0 and 1. */
final class BooleanType extends Type {

    BooleanType() {
        super(Kind.BOOLEAN, Layout.LONG, new PostgresType(16, 1000, "bool", "boolean", 1, 'B'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        String text = Utf8.trimmed(bytes, from, to);
        out.addLong(
                switch (text.toLowerCase(Locale.ROOT)) {
                    case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
                    case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
                    default -> throw Utf8.invalid(SqlState.INVALID_TEXT, "boolean", text);
                });
    }

    @Override
    public String format(Object value, Zone zone) {
        return (long) value != 0 ? "t" : "f";
    }

    @Override
    Object decode(ByteBuffer in) {
        return in.get() == 0 ? 0L : 1L;
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        out.int32(1).int8((int) ((LongVector) values).values()[row]);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstOutside(values, 0, 1, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
