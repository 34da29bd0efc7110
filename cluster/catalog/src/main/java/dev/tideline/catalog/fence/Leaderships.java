package dev.tideline.catalog.fence;

import java.security.SecureRandom;
import java.util.List;

/**
 * Tells whether one log descends from the override that another is in. The eras' numbers cannot, since an override from
 * backups knows nothing of those that came after the backups.
 *
 * <p>Each leadership stamps its entries with a random number. After an override that number is even, and ends in the
 * era's low bits, so the leaderships of one era can be picked out of a log. Earlier builds drew only odd ones.
 */
public final class Leaderships {
    private static final long ERA_BITS = (1 << 24) - 1;

    private Leaderships() {}

    /** Never zero, which stands for an entry with no stamp. */
    public static long draw(long term) {
        long era = new Position(term, 0).era();
        long random = new SecureRandom().nextLong();
        return era == 0 ? random | 1 : Long.MIN_VALUE | random & ~ERA_BITS | era << 1 & ERA_BITS;
    }

    /** Whether a log holds entries of any leadership that is known to be of another's last era. Both are oldest first. */
    static boolean reachLastEraOf(List<Long> log, List<Long> other) {
        long last = other.getLast();
        return other.reversed().stream()
                .takeWhile(leadership -> leadership == last || areOfOneEra(leadership, last))
                .anyMatch(log::contains);
    }

    private static boolean areOfOneEra(long one, long other) {
        return one % 2 == 0 && (one & ERA_BITS) == (other & ERA_BITS);
    }
}
