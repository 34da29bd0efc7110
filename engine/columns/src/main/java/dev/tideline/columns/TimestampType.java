package dev.tideline.columns;

import java.nio.ByteBuffer;

/** Microseconds since 1970: on some clock for a TIMESTAMP, and in UTC for a TIMESTAMPTZ. */
final class TimestampType extends Type {

    TimestampType(Kind kind, PostgresType postgres) {
        super(kind, Layout.LONG, postgres);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        out.addLong(
                kind() == Kind.TIMESTAMPTZ
                        ? TimeText.parseMoment(bytes, start, end, zone)
                        : TimeText.parseTimestamp(bytes, start, end, zone));
    }

    @Override
    public String format(Object value, Zone zone) {
        return kind() == Kind.TIMESTAMPTZ
                ? TimeText.formatMoment((long) value, zone)
                : TimeText.formatTimestamp((long) value, zone.style());
    }

    @Override
    Object decode(ByteBuffer in) {
        long micros = in.getLong();
        return micros == Long.MAX_VALUE || micros == Long.MIN_VALUE
                ? Long.signum(micros) * InfiniteTimes.MICROS
                : TimeText.since1970(micros, Interval.DAY);
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        long micros = ((LongVector) values).values()[row];
        long extreme = micros < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        out.int32(Long.BYTES)
                .int64(
                        InfiniteTimes.isInfinite(micros, this)
                                ? extreme
                                : micros - TimeText.BINARY_EPOCH_DAY * Interval.DAY);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return rows;
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
