package dev.tideline.columns;

import java.nio.ByteBuffer;

/**
 * CHAR(n), whose n is its precision. It is held without the spaces at its end, which mean nothing, and so is compared, hashed and
 * bounded as any text is. It is padded only when it is shown. Writes and casts see to its length.
 * With no length, it is what values of several lengths become. Each then holds its own spaces, and its key is without them.
 */
public final class PaddedTextType extends Type {
    public static final int LONGEST = 10 << 20;

    private static final OrderedKey WITHOUT_SPACES = new OrderedKey.Derived(TEXT, text -> unpadded((String) text));

    /** CHAR of no length. */
    public static final Type MIXED = new PaddedTextType(0);

    PaddedTextType(int length) {
        super(Kind.BPCHAR, length, 0, Layout.TEXT, new PostgresType(1042, 1014, "bpchar", "character", -1, 'S'));
        if (length < 0 || length > LONGEST) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "length for type char must be from 1 to " + LONGEST);
        }
    }

    public static String unpadded(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    /** Whether it is a CHAR of no length. */
    public static boolean holdsSpaces(Type type) {
        return type.kind() == Kind.BPCHAR && type.precision() == 0;
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        Utf8.check(bytes, from, to);
        int end = to;
        while (precision() > 0 && end > from && bytes[end - 1] == ' ') {
            end--;
        }
        out.addText(bytes, from, end - from);
    }

    @Override
    public String format(Object value, Zone zone) {
        String text = (String) value;
        return text + " ".repeat(Math.max(0, precision() - text.codePointCount(0, text.length())));
    }

    @Override
    Object decode(ByteBuffer in) {
        String text = Utf8.read(in);
        return precision() == 0 ? text : unpadded(text);
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Utf8Span.of(format(values.get(row), Zone.UTC)).writeTo(out);
    }

    /** A loader sends it as any text, and the write takes its spaces off. */
    @Override
    public int firstUnsound(Vector values, int rows) {
        return rows;
    }

    @Override
    public OrderedKey key() {
        return precision() == 0 ? WITHOUT_SPACES : OrderedKey.ITSELF;
    }

    @Override
    public int modifier() {
        return precision() == 0 ? -1 : precision() + 4;
    }

    @Override
    public String toString() {
        return precision() == 0 ? "BPCHAR" : "CHARACTER(" + precision() + ")";
    }
}
