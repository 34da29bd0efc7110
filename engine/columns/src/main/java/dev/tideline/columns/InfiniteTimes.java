package dev.tideline.columns;

/** 'infinity' and '-infinity', which are later and earlier than every other date or timestamp, and are held as numbers that are. */
public final class InfiniteTimes {
    public static final long DAYS = Integer.MAX_VALUE;
    public static final long MICROS = Long.MAX_VALUE;

    private InfiniteTimes() {}

    public static long of(Type time) {
        return time.kind() == Type.Kind.DATE ? DAYS : MICROS;
    }

    public static boolean isInfinite(long value, Type time) {
        return Math.abs(value) == of(time);
    }

    /** It has no branch, so it runs in vectors. */
    public static boolean areAmong(long[] values, int count, Type time) {
        long toOverflow = Long.MAX_VALUE - of(time) + 1;
        long signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= Math.abs(values[row]) + toOverflow;
        }
        return signs < 0;
    }

    /** The date of a timestamp. */
    public static long dayOf(long micros) {
        return Math.abs(micros) == MICROS ? Long.signum(micros) * DAYS : Math.floorDiv(micros, Interval.DAY);
    }

    /** Zero for any other text. */
    static int signOf(byte[] bytes, int from, int to) {
        if (to == from
                || (bytes[to - 1] | 0x20) != 'y'
                || !Utf8.string(bytes, from, to).matches("(?i)[+-]?infinity")) {
            return 0;
        }
        return bytes[from] == '-' ? -1 : 1;
    }

    static String text(long value) {
        return value < 0 ? "-infinity" : "infinity";
    }
}
