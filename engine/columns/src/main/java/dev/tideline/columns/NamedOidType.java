package dev.tideline.columns;

import java.nio.ByteBuffer;

/** REGCLASS and its kin, which compare as an OID and print as a name. A value holds both, with a space between them. */
final class NamedOidType extends Type {
    NamedOidType(Kind kind, int oid, int arrayOid) {
        super(kind, Layout.TEXT, PostgresType.namedAfter(kind, oid, arrayOid, 4, 'N'));
    }

    /** Only a cast can read a name, since that takes the catalog. */
    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        out.add(ObjectIds.pack(ObjectIds.read(bytes, from, to), null));
    }

    @Override
    public String format(Object value, Zone zone) {
        String packed = (String) value;
        return packed.substring(packed.indexOf(' ') + 1);
    }

    @Override
    Object decode(ByteBuffer in) {
        return ObjectIds.pack(Integer.toUnsignedLong(in.getInt()), null);
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        out.int32(Integer.BYTES);
        out.int32((int) ObjectIds.oidOf(values.get(row)));
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstThatFails(values, rows, _ -> false);
    }

    @Override
    public OrderedKey key() {
        return new OrderedKey.Derived(OID, ObjectIds::oidOf);
    }
}
