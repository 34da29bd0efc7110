package dev.tideline.storage.upkeep;

import java.time.Duration;

/**
 * How long upkeep rests after a piece of work. It takes a share of the time that queries leave spare, so it goes faster
 * on a faster disk without being told the disk's speed. However busy the node, it rests no longer than its floor allows.
 *
 * @param shareOfSpare the part of an idle node's time that it works for
 * @param leastBytesPerSecond the floor, for each second of rest
 * @param mostBytesPerSecond likewise, a speed beyond which there is nothing to gain
 */
record Throttle(double shareOfSpare, double leastBytesPerSecond, double mostBytesPerSecond) {
    private static final double MEGABYTE = 1 << 20;
    private static final Duration SHORTEST_SCRUB = Duration.ofHours(6);
    private static final Duration LONGEST_SCRUB = Duration.ofDays(3);

    /** The floor is high, because rows are at risk until a repair ends. */
    static final Throttle COPYING = new Throttle(0.75, 32 * MEGABYTE, Double.POSITIVE_INFINITY);

    /** For a backup, while queries run. A file's bytes count twice: when they are written, and when they are synced. */
    static final Throttle BESIDE_QUERIES = new Throttle(0.1, 16 * MEGABYTE, Double.POSITIVE_INFINITY);

    /** The scrub never ends, so it is never faster than is useful for a node of this size. */
    static Throttle scrubbing(long heldBytes) {
        return new Throttle(
                0.25,
                Math.max(MEGABYTE / 2, (double) heldBytes / LONGEST_SCRUB.toSeconds()),
                Math.max(8 * MEGABYTE, (double) heldBytes / SHORTEST_SCRUB.toSeconds()));
    }

    /** @param spare from 0 to 1 */
    long restNanos(long bytes, long workedNanos, double spare) {
        double share = shareOfSpare * spare;
        double rest = share > 0 ? workedNanos * (1 - share) / share : Double.POSITIVE_INFINITY;
        return (long) Math.clamp(rest, 1e9 * bytes / mostBytesPerSecond, 1e9 * bytes / leastBytesPerSecond);
    }
}
