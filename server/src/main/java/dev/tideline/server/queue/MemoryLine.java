package dev.tideline.server.queue;

import java.util.ArrayList;
import java.util.List;

/**
 * Makes queries that need much memory take turns. Side by side they would spill, empty the cache and keep the collector
 * busy, and all end later than the last of them does in turn.
 *
 * <p>A query starts if it fits beside those ahead of it, running or waiting, or if none of those is of about its own
 * size. So it never waits for a far larger query, and is never held up by a stream of far smaller ones.
 */
final class MemoryLine {
    /** A query that needs less of the pool than this neither waits nor counts. */
    static final int LEAST_PERCENT = 5;

    /** Small, since each query also needs room to work in, the collector needs slack, and one query keeps the cores busy. */
    private static final int ROOM_PERCENT = 30;

    /** Queries are of about one size if neither is this many times the other. */
    private static final int FAR_LARGER = 8;

    private final List<Integer> ahead = new ArrayList<>();
    private long totalPercent;

    /** Puts a claim behind those that were added before. Returns whether they leave it room. */
    boolean add(Claim claim) {
        int percent = claim.poolPercent();
        if (percent == 0) {
            return true;
        }
        totalPercent += percent;
        boolean hasRoom = totalPercent <= ROOM_PERCENT || ahead.stream().noneMatch(other -> areAlike(percent, other));
        ahead.add(percent);
        return hasRoom;
    }

    private static boolean areAlike(long one, long other) {
        return Math.max(one, other) < FAR_LARGER * Math.min(one, other);
    }
}
