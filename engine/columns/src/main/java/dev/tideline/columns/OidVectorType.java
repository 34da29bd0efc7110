package dev.tideline.columns;

import java.nio.ByteBuffer;

/** INT2VECTOR and OIDVECTOR: arrays whose subscripts start at zero, and which print with spaces between their elements. */
final class OidVectorType extends Type {
    private final Type array;

    OidVectorType(Kind kind, int oid, int arrayOid, Type element) {
        super(kind, Layout.TEXT, PostgresType.namedAfter(kind, oid, arrayOid, -1, 'A'));
        this.array = arrayOf(element);
    }

    @Override
    public Type asArray() {
        return array;
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        String numbers = new Utf8Span(bytes, from, to).toString().strip();
        if (!numbers.matches("[-\\d\\s]*")) {
            throw new SqlException(
                    SqlState.INVALID_TEXT,
                    "invalid input syntax for type " + postgres().longName());
        }
        Utf8Span listed = Utf8Span.of("{" + numbers.replaceAll("\\s+", ",") + "}");
        array.parse(listed.bytes(), listed.from(), listed.to(), out, zone);
    }

    @Override
    public String format(Object value, Zone zone) {
        String listed = array.format(value, zone);
        return listed.substring(1, listed.length() - 1).replace(',', ' ');
    }

    @Override
    Object decode(ByteBuffer in) {
        throw noBinaryForm();
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        throw noBinaryForm();
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return array.firstUnsound(values, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }

    private SqlException noBinaryForm() {
        return SqlException.notSupported("An " + this + " in binary form");
    }
}
