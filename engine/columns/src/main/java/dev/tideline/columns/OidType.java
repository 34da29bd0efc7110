package dev.tideline.columns;

import java.nio.ByteBuffer;

/** The number of an object in PostgreSQL's catalog: 32 bits without a sign. */
public final class OidType extends Type {
    private static final long GREATEST = 0xFFFF_FFFFL;

    OidType() {
        super(Kind.OID, Layout.LONG, new PostgresType(26, 1028, "oid", "oid", 4, 'N'));
    }

    /** As in PostgreSQL, a negative INTEGER stands for its bits. */
    public static long of(long number) {
        if (number < Integer.MIN_VALUE || number > GREATEST) {
            throw new SqlException(SqlState.OVERFLOW, "OID out of range");
        }
        return number & GREATEST;
    }

    static long read(byte[] bytes, int from, int to) {
        int start = Utf8.start(bytes, from, to);
        return of(NumberText.parseInteger(BIGINT, bytes, start, Utf8.end(bytes, start, to)));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        out.addLong(read(bytes, from, to));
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
        return SoundValues.firstOutside(values, 0, GREATEST, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
