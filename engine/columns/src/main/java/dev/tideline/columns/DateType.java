package dev.tideline.columns;

import java.nio.ByteBuffer;

/** Days since 1970. */
final class DateType extends Type {

    DateType() {
        super(Kind.DATE, Layout.LONG, new PostgresType(1082, 1182, "date", "date", 4, 'D'));
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        int start = Utf8.start(bytes, from, to);
        int end = Utf8.end(bytes, start, to);
        out.addLong(TimeText.parseDate(bytes, start, end, zone));
    }

    @Override
    public String format(Object value, Zone zone) {
        return TimeText.formatDate((long) value, zone.style());
    }

    @Override
    Object decode(ByteBuffer in) {
        int day = in.getInt();
        return day == Integer.MAX_VALUE || day == Integer.MIN_VALUE
                ? Integer.signum(day) * InfiniteTimes.DAYS
                : TimeText.since1970(day, 1);
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        long day = ((LongVector) values).values()[row];
        out.int32(Integer.BYTES)
                .int32(
                        day == InfiniteTimes.DAYS
                                ? Integer.MAX_VALUE
                                : (int) Math.max(day - TimeText.BINARY_EPOCH_DAY, Integer.MIN_VALUE));
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstOutside(values, Integer.MIN_VALUE, Integer.MAX_VALUE, rows);
    }

    @Override
    public OrderedKey key() {
        return OrderedKey.ITSELF;
    }
}
