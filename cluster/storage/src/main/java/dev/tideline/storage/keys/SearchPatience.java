package dev.tideline.storage.keys;

/**
 * When a search for keys asks further holders. One that is only as slow as the rest is left to finish, since to ask two
 * would double the load on disks that are all busy. For one thread.
 */
final class SearchPatience {
    static final long LEAST_NANOS = 100_000_000;
    static final long MOST_NANOS = 16 * LEAST_NANOS;

    /** What a holder may take for each segment, until half of them have answered. */
    private static final long SEGMENT_NANOS = 10_000_000;

    private long askedAtNanos;
    private long patienceNanos;
    private int untilHalf;

    /** @param mostSegments that one holder was asked for */
    SearchPatience(int holders, int mostSegments, long nowNanos) {
        askedAtNanos = nowNanos;
        untilHalf = Math.ceilDiv(holders, 2);
        // With fewer than four, the two that may be away leave no half to compare with.
        patienceNanos = holders < 4 ? LEAST_NANOS : Math.clamp(mostSegments * SEGMENT_NANOS, LEAST_NANOS, MOST_NANOS);
    }

    /** For each of the first holders that answers. */
    void noteAnswer(long nowNanos) {
        if (--untilHalf == 0) {
            patienceNanos = Math.max(LEAST_NANOS, 2 * (nowNanos - askedAtNanos));
        }
    }

    /** If so, it starts again, with more patience. */
    boolean hasRunOut(long nowNanos) {
        if (nowNanos - askedAtNanos <= patienceNanos) {
            return false;
        }
        askedAtNanos = nowNanos;
        patienceNanos = Math.min(2 * patienceNanos, MOST_NANOS);
        untilHalf = 0;
        return true;
    }
}
