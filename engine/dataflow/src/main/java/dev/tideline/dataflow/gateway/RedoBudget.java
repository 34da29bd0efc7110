package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds how much of its held output a query makes again only because holders seem slow. Each redo makes every node
 * busier, and so the next false alarm likelier. A small share is spent at once. Beyond it, a holder must go on failing
 * the query for a part of its age that grows with the excess, which a node that is merely busy does not do.
 */
final class RedoBudget {
    /** Enough for one holder of eight, with some to spare, so that one false alarm does not shelter a slow node. */
    private static final double FREE_SHARE = 1.0 / 6;

    private static final double AGES_PER_EXCESS = 2;

    /** Stopping again and again while its peers do not is far better evidence than being late. */
    private static final double THROTTLED_AGES_PER_EXCESS = 0.25;

    /** Reducers repeat a complaint more often than this, and an eighth of the query's age, for as long as it is true. */
    private static final long LAPSE = 300 * MILLISECOND;

    private record Complaints(long firstAt, long lastAt) {}

    private final Map<Integer, Complaints> complaints = new HashMap<>();
    private long heldBytes;
    private long redoneBytes;
    private boolean hasEarned;

    /** @param smallBytes a shuffle of less than this is cheap to redo, however often */
    RedoBudget(long smallBytes) {
        this.heldBytes = smallBytes;
    }

    void earn(long bytes) {
        heldBytes += bytes;
        hasEarned = true;
    }

    /** Whether workers hold any of the query's output. */
    boolean hasEarned() {
        return hasEarned;
    }

    void spend(long bytes) {
        redoneBytes += bytes;
    }

    /** Notes a complaint of a holder at this age of the query, and returns whether its output may now be made again. */
    boolean allows(int holder, long age, boolean isThrottled) {
        long firstAt = complaints.get(holder) instanceof Complaints earlier && age - earlier.lastAt() < LAPSE + age / 8
                ? earlier.firstAt()
                : age;
        complaints.put(holder, new Complaints(firstAt, age));
        double excess = (double) redoneBytes / Math.max(1, heldBytes) - FREE_SHARE;
        return age - firstAt >= (isThrottled ? THROTTLED_AGES_PER_EXCESS : AGES_PER_EXCESS) * excess * firstAt;
    }
}
