package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A decimal whose scale varies by value, packed as {@link Numerics} says. */
final class NumericType extends Type {

    NumericType(int leastScale) {
        super(Kind.NUMERIC, 0, leastScale, Layout.TEXT, BinaryDecimals.TYPE);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        out.add(Numerics.packExactly(NumberText.parseNumber(this, Utf8.trimmed(bytes, from, to))));
    }

    @Override
    public String format(Object value, Zone zone) {
        byte[] packed = ((String) value).getBytes(StandardCharsets.US_ASCII);
        return new String(Numerics.plainText(packed, 0, packed.length, scale()), StandardCharsets.US_ASCII);
    }

    @Override
    Object decode(ByteBuffer in) {
        return Numerics.packExactly(BinaryDecimals.read(in));
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        BinaryDecimals.write(Numerics.number(values.get(row), this), out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstThatFails(values, rows, packed -> Numerics.isPacked((String) packed));
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
