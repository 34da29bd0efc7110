package dev.tideline.columns;

import java.nio.ByteBuffer;

/** A packed {@link Interval}. */
final class IntervalType extends Type {

    IntervalType() {
        super(Kind.INTERVAL, Layout.WIDE, new PostgresType(1186, 1187, "interval", "interval", 16, 'T'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        out.add(IntervalText.parse(Utf8.trimmed(bytes, from, to)).pack());
    }

    @Override
    public String format(Object value, Zone zone) {
        return IntervalText.format(Interval.unpack(value));
    }

    @Override
    Object decode(ByteBuffer in) {
        return new Interval(in.getInt(12), in.getInt(8), in.getLong(0)).pack();
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Interval interval = Interval.unpack(values.get(row));
        out.int32(postgres().bytes())
                .int64(interval.micros())
                .int32(interval.days())
                .int32(interval.months());
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstThatFails(
                values, rows, packed -> packed.equals(Interval.unpack(packed).pack()));
    }

    @Override
    public OrderedKey key() {
        return new OrderedKey.Derived(BIGINT, packed -> Interval.unpack(packed).span());
    }
}
