package dev.tideline.columns;

import java.nio.ByteBuffer;

/** UTF-8 without the zero byte, which sorts by its bytes. */
final class TextType extends Type {

    TextType() {
        super(Kind.TEXT, Layout.TEXT, new PostgresType(25, 1009, "text", "text", -1, 'S'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        Utf8.check(bytes, from, to);
        out.addText(bytes, from, to - from);
    }

    @Override
    public String format(Object value, Zone zone) {
        return (String) value;
    }

    @Override
    Object decode(ByteBuffer in) {
        return Utf8.read(in);
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Utf8Span.of(values, row).writeTo(out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return rows;
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }

    @Override
    public boolean isHeldAsItsText() {
        return true;
    }
}
