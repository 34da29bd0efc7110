package dev.tideline.columns;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * One direction of a {@link Zone}: from moments to local times, or back. It adds an amount that is constant between
 * breaks. At a break the result may jump backwards, so a conversion does not keep order. All times are microseconds.
 */
public final class ZoneConversion {
    /** The breaks are listed up to here. Later ones repeat those of 400 years before, as the calendar does. */
    static final long LISTED_UNTIL = LocalDate.of(2500, 1, 1).toEpochDay() * Interval.DAY;

    private static final long CALENDAR_CYCLE = 146_097 * Interval.DAY;
    /** No two offsets from UTC are this far apart. */
    private static final long WIDEST_JUMP = 2 * Interval.DAY;

    private final long[] breaks;
    /** What is added before each break, and then after the last. */
    private final long[] amounts;

    ZoneConversion(long[] breaks, long[] amounts) {
        this.breaks = breaks;
        this.amounts = amounts;
    }

    public long amountAt(long time) {
        return amounts[breaksUpTo(time - cyclesBefore(time))];
    }

    public long apply(long time) {
        long amount = amountAt(time);
        if ((amount > 0 && time > Long.MAX_VALUE - amount) || time < Zone.EARLIEST - amount) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "timestamp out of range");
        }
        return time + amount;
    }

    /** The same function, for one thread. It remembers between which breaks the last time lay, since times arrive in runs. */
    public LongUnaryOperator remembering(boolean saturates) {
        return new LongUnaryOperator() {
            private long from;
            private long until;
            private long amount;

            @Override
            public long applyAsLong(long time) {
                if (time >= from && time < until) {
                    return time + amount;
                }
                int passed = breaksUpTo(time);
                from = passed == 0 ? Zone.EARLIEST + WIDEST_JUMP : breaks[passed - 1];
                until = passed == breaks.length ? LISTED_UNTIL - WIDEST_JUMP : breaks[passed];
                amount = amounts[passed];
                return saturates ? applySaturating(time) : apply(time);
            }
        };
    }

    private long applySaturating(long time) {
        long amount = amountAt(time);
        return amount > 0 && time > Long.MAX_VALUE - amount ? Long.MAX_VALUE : time + amount;
    }

    /** The least result for any time from this one on. */
    public long leastFrom(long time) {
        long cycles = cyclesBefore(time);
        long listed = time - cycles;
        long least = apply(time);
        for (int next = breaksUpTo(listed); next < breaks.length && breaks[next] < listed + WIDEST_JUMP; next++) {
            least = Math.min(least, breaks[next] + amounts[next + 1] + cycles);
        }
        return least;
    }

    /** The greatest result for any time up to this one. */
    public long greatestUpTo(long time) {
        long cycles = cyclesBefore(time);
        long listed = time - cycles;
        long greatest = apply(time);
        for (int last = breaksUpTo(listed) - 1; last >= 0 && breaks[last] > listed - WIDEST_JUMP; last--) {
            greatest = Math.max(greatest, breaks[last] - 1 + amounts[last] + cycles);
        }
        return greatest;
    }

    /** How far back a time must move for the breaks around it to be among those listed. */
    private static long cyclesBefore(long time) {
        long limit = LISTED_UNTIL - 2 * WIDEST_JUMP;
        return time < limit ? 0 : ((time - limit) / CALENDAR_CYCLE + 1) * CALENDAR_CYCLE;
    }

    private int breaksUpTo(long time) {
        int found = Arrays.binarySearch(breaks, time);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
