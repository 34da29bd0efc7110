package dev.tideline.columns;

import java.nio.ByteBuffer;

/** What ROW(...) gives, held as a {@link PackedRecord}. It can be compared and shown, but not taken apart or stored. */
final class RecordType extends Type {

    RecordType(Kind kind) {
        super(kind, Layout.TEXT, new PostgresType(2249, 2287, "record", "record", -1, 'P'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        throw SqlException.notSupported("Reading a record from text");
    }

    @Override
    public String format(Object value, Zone zone) {
        return PackedRecord.text(value);
    }

    @Override
    Object decode(ByteBuffer in) {
        throw SqlException.notSupported("A record in binary form");
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        throw SqlException.notSupported("A record in binary form");
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstThatFails(values, rows, _ -> false);
    }

    @Override
    public OrderedKey key() {
        return new OrderedKey.Derived(TEXT, PackedRecord::key);
    }
}
