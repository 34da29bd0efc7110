package dev.tideline.columns;

import java.nio.ByteBuffer;

/** Microseconds since midnight, up to and including 24:00. */
final class TimeOfDayType extends Type {

    TimeOfDayType() {
        super(Kind.TIME, Layout.LONG, new PostgresType(1083, 1183, "time", "time without time zone", 8, 'D'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        out.addLong(TimeText.parseTime(bytes, start, end));
    }

    @Override
    public String format(Object value, Zone zone) {
        return TimeText.formatTime((long) value);
    }

    @Override
    Object decode(ByteBuffer in) {
        long micros = in.getLong();
        if (micros < 0 || micros > Interval.DAY) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "time out of range");
        }
        return micros;
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        out.int32(Long.BYTES).int64(((LongVector) values).values()[row]);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstOutside(values, 0, Interval.DAY, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
