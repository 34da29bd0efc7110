package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** Bytes, packed as {@link ByteStrings} says. */
final class ByteaType extends Type {

    ByteaType() {
        super(Kind.BYTEA, Layout.TEXT, new PostgresType(17, 1001, "bytea", "bytea", -1, 'U'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        boolean isHex = to - from >= 2 && bytes[from] == '\\' && bytes[from + 1] == 'x';
        out.add(isHex ? ByteStrings.fromHex(bytes, from + 2, to) : ByteStrings.fromEscapes(bytes, from, to));
    }

    @Override
    public String format(Object value, Zone zone) {
        return "\\x" + HexFormat.of().formatHex(ByteStrings.unpack((String) value));
    }

    @Override
    Object decode(ByteBuffer in) {
        return ByteStrings.pack(in.array(), in.arrayOffset(), in.arrayOffset() + in.remaining());
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        byte[] bytes = ByteStrings.unpack((String) values.get(row));
        out.value(bytes, 0, bytes.length);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstUnreadable(
                values,
                rows,
                packed -> packed.toString().chars().allMatch(character -> character <= ByteStrings.LAST_CHARACTER));
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
