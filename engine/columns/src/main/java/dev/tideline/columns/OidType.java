package dev.tideline.columns;

import java.nio.ByteBuffer;

/** The number of an object in PostgreSQL's catalog: 32 bits without a sign. */
final class OidType extends Type {

    OidType() {
        super(Kind.OID, Layout.LONG, new PostgresType(26, 1028, "oid", "oid", 4, 'N'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        out.addLong(ObjectIds.read(bytes, from, to));
    }

    @Override
    public String format(Object value, Zone zone) {
        return value.toString();
    }

    @Override
    Object decode(ByteBuffer in) {
        return Integer.toUnsignedLong(in.getInt());
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        out.int32(Integer.BYTES);
        out.int32((int) ((LongVector) values).values()[row]);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstOutside(values, 0, ObjectIds.GREATEST, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
