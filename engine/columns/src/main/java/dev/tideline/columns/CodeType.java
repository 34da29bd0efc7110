package dev.tideline.columns;

import java.nio.ByteBuffer;

/** PostgreSQL's {@code "char"}, in quotes: one letter of ASCII, or none. Its catalog uses it for kinds of things. */
final class CodeType extends Type {
    CodeType() {
        super(Kind.CHAR, Layout.TEXT, new PostgresType(18, 1002, "char", "\"char\"", 1, 'Z'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        if (to - from == 4 && bytes[from] == '\\') {
            throw SqlException.notSupported("An escape in a \"char\"");
        }
        out.add(from == to ? "" : letter(bytes[from]));
    }

    @Override
    public String format(Object value, Zone zone) {
        return (String) value;
    }

    @Override
    Object decode(ByteBuffer in) {
        return letter(in.get());
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Utf8Span letter = Utf8Span.of(values, row);
        (letter.length() == 0 ? new Utf8Span(new byte[1], 0, 1) : letter).writeTo(out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstUnreadable(values, rows, letter -> letter.length() <= 1);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }

    @Override
    public boolean isHeldAsItsText() {
        return true;
    }

    private static String letter(byte code) {
        if (code < 0) {
            throw SqlException.notSupported("A \"char\" that is not ASCII");
        }
        return code == 0 ? "" : Character.toString(code);
    }
}
