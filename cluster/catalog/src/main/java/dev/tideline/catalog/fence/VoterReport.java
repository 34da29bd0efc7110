package dev.tideline.catalog.fence;

import dev.tideline.transport.Address;
import java.util.List;
import java.util.Map;

/**
 * What a voter tells one that has just started.
 *
 * @param groups the voters according to its log: one group, or two during a change
 * @param start differs each time that the reporter's Raft server starts
 * @param catalog the identity of the catalog that its files belong to, or 0 if it knows of none
 */
public record VoterReport(
        Standing standing,
        long term,
        Position last,
        List<Map<Integer, Address>> groups,
        long start,
        Committed committed,
        long catalog) {
    /** Whether two identities are known to differ. */
    public static boolean areOthers(long catalog, long other) {
        return catalog != 0 && other != 0 && catalog != other;
    }

    /** How far the reporter's own disk can be believed. */
    public enum Standing {
        /** Empty, as on a cluster's first day. */
        NEW,
        /** Has no log, and yet has served: it was an ordinary node then, or has lost the catalog's files alone. */
        SERVED_WITHOUT_LOG,
        /** Known to have lost something, and not yet caught up. */
        LOST,
        /** Looks whole, but may be an old copy. */
        RESTARTED,
        /** Has caught up since it started. */
        CURRENT;

        boolean looksWhole() {
            return this == RESTARTED || this == CURRENT;
        }
    }
}
