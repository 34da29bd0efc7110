package dev.tideline.plan.function;

import dev.tideline.columns.Interval;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** Functions of TIME, which counts microseconds since midnight. */
public final class ClockFunctions {
    private ClockFunctions() {}

    /** Only the interval's hours, minutes and seconds count, and the clock wraps round. */
    public static long shift(long time, Object interval, int sign) {
        return Math.floorMod(time + sign * (Interval.unpack(interval).micros() % Interval.DAY), Interval.DAY);
    }

    public static long onDate(long day, long time) {
        if (day > (Long.MAX_VALUE - time) / Interval.DAY) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "timestamp out of range");
        }
        return day * Interval.DAY + time;
    }

    public static long make(long hour, long minute, double second) {
        double micros = Math.rint(second * Interval.SECOND);
        boolean onClock =
                hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && micros >= 0 && micros <= Interval.MINUTE;
        long time = hour * Interval.HOUR + minute * Interval.MINUTE + (long) micros;
        if (!onClock || time > Interval.DAY) {
            throw new SqlException(
                    SqlState.DATETIME_OVERFLOW,
                    "time field value out of range: %d:%02d:%s".formatted(hour, minute, second));
        }
        return time;
    }
}
