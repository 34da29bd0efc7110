package dev.tideline.server.queue;

import java.time.Duration;

/**
 * How many of the seats are in use. One more opens while they are wanted and the usual node has time to spare, and half close
 * when its network thread falls behind. Beyond that point, more queries only add messages and false alarms.
 */
final class OpenSeats {
    static final int LEAST = 4;

    private static final long SPARE_LAG_NANOS = Duration.ofMillis(5).toNanos();
    private static final long OVERLOAD_LAG_NANOS = Duration.ofMillis(15).toNanos();
    private static final long OPEN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long CLOSE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private int open = LEAST;
    private long changedNanos;

    /** @param seats the most that the admin allows */
    int of(int seats) {
        return Math.min(open, seats);
    }

    void adapt(long usualLagNanos, boolean isWanted, long nanos) {
        if (usualLagNanos > OVERLOAD_LAG_NANOS && nanos - changedNanos >= CLOSE_INTERVAL_NANOS) {
            open = Math.max(LEAST, open / 2);
            changedNanos = nanos;
        } else if (isWanted && usualLagNanos < SPARE_LAG_NANOS && nanos - changedNanos >= OPEN_INTERVAL_NANOS) {
            open++;
            changedNanos = nanos;
        }
    }
}
