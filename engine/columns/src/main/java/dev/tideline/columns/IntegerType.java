package dev.tideline.columns;

import java.nio.ByteBuffer;

/** SMALLINT, INTEGER and BIGINT, which are all held in longs. */
final class IntegerType extends Type {

    IntegerType(Kind kind, PostgresType postgres) {
        super(kind, Layout.LONG, postgres);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        out.addLong(NumberText.parseInteger(this, bytes, start, end));
    }

    @Override
    public String format(Object value, Zone zone) {
        return value.toString();
    }

    @Override
    Object decode(ByteBuffer in) {
        return switch (postgres().bytes()) {
            case Short.BYTES -> (long) in.getShort();
            case Integer.BYTES -> (long) in.getInt();
            default -> in.getLong();
        };
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        long value = ((LongVector) values).values()[row];
        out.int32(postgres().bytes());
        switch (postgres().bytes()) {
            case Short.BYTES -> out.int16((int) value);
            case Integer.BYTES -> out.int32((int) value);
            default -> out.int64(value);
        }
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        long greatest = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * postgres().bytes());
        return kind() == Kind.BIGINT ? rows : SoundValues.firstOutside(values, -greatest - 1, greatest, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
