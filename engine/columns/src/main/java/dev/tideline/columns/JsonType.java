package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.util.List;

/** A JSON is held as it was written. A JSONB is held as PostgreSQL prints it, so one {@link JsonCursor} reads both. */
final class JsonType extends Type {
    private static final int BINARY_VERSION = 1;

    private final List<Column> fields;

    JsonType(Kind kind, PostgresType postgres) {
        this(kind, postgres, List.of());
    }

    JsonType(Kind kind, PostgresType postgres, List<Column> fields) {
        super(kind, Layout.TEXT, postgres);
        this.fields = List.copyOf(fields);
    }

    @Override
    public List<Column> fields() {
        return fields;
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        Utf8.check(bytes, from, to);
        out.add(checked(new Utf8Span(bytes, from, to)));
    }

    @Override
    public String format(Object value, Zone zone) {
        return (String) value;
    }

    @Override
    Object decode(ByteBuffer in) {
        if (isBinary() && (!in.hasRemaining() || in.get() != BINARY_VERSION)) {
            throw badBinary();
        }
        return checked(Utf8Span.of(Utf8.read(in))).toString();
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Utf8Span text = Utf8Span.of(values, row);
        (isBinary()
                        ? new ByteBuilder(text.length() + 1)
                                .int8(BINARY_VERSION)
                                .add(text)
                                .span()
                        : text)
                .writeTo(out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstUnreadable(values, rows, text -> checked(text).equals(text));
    }

    @Override
    public OrderedKey key() {
        return isBinary()
                ? new OrderedKey.Derived(TEXT, value -> JsonbOrder.key(Utf8Span.of((String) value)))
                : new OrderedKey.None();
    }

    @Override
    public boolean isHeldAsItsText() {
        return true;
    }

    private Utf8Span checked(Utf8Span text) {
        return isBinary() ? JsonNormalizer.normalize(text) : JsonNormalizer.check(text);
    }

    private boolean isBinary() {
        return kind() == Kind.JSONB;
    }
}
