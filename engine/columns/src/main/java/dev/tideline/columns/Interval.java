package dev.tideline.columns;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/**
 * A length of time in PostgreSQL's three parts. It is packed into 128 bits with its {@link #span} first, so
 * whatever sorts wide numbers sorts intervals. Equal intervals, such as a day and 24 hours, may differ in the
 * other bits: comparisons and groupings must go by the span.
 */
public record Interval(int months, int days, long micros) {
    public static final long SECOND = 1_000_000;
    public static final long MINUTE = 60 * SECOND;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = 24 * HOUR;
    public static final long MONTH = 30 * DAY;

    /** About 158,000 years. It keeps the packed form within 38 digits, for which MIN and MAX are proved. */
    private static final long LONGEST_SPAN = 5_000_000_000_000_000_000L;

    public static Interval of(long months, long days, long micros) {
        if (months != (int) months || days != (int) days) {
            throw outOfRange();
        }
        return new Interval((int) months, (int) days, micros);
    }

    /** With whole days taken out, as in the difference of two timestamps. */
    public static Interval elapsed(long micros) {
        return of(0, micros / DAY, micros % DAY);
    }

    public static Interval unpack(Object packed) {
        BigInteger bits = (BigInteger) packed;
        int months = (int) (bits.longValue() >> Integer.SIZE);
        int days = bits.intValue();
        return new Interval(months, days, bits.shiftRight(Long.SIZE).longValue() - months * MONTH - days * DAY);
    }

    public BigInteger pack() {
        return new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(span())
                .putInt(months)
                .putInt(days)
                .array());
    }

    /** Microseconds, with a month as thirty days, which is how PostgreSQL compares intervals. */
    public long span() {
        try {
            long span = Math.addExact(Math.multiplyExact(30L * months + days, DAY), micros);
            if (Math.absExact(span) <= LONGEST_SPAN) {
                return span;
            }
        } catch (ArithmeticException _) {
            throw outOfRange();
        }
        throw outOfRange();
    }

    /** This long before a moment, by the calendar in UTC. */
    public Instant before(Instant moment) {
        return moment.atOffset(ZoneOffset.UTC)
                .minusMonths(months)
                .minusDays(days)
                .minus(micros, ChronoUnit.MICROS)
                .toInstant();
    }

    public static SqlException outOfRange() {
        return new SqlException(SqlState.DATETIME_OVERFLOW, "interval out of range");
    }
}
