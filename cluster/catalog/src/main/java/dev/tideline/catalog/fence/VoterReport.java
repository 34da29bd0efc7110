package dev.tideline.catalog.fence;

import dev.tideline.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a voter tells one that has just started.
 *
 * @param groups the voters according to its log: one group, or two during a change
 * @param start differs each time that the reporter's Raft server starts
 * @param catalog the identity of the catalog that its files belong to, or 0 if it knows of none
 * @param holdsCommands whether its log or snapshot has more than the entries that Raft writes for itself
 * @param ancestry of the commands in its log
 */
public record VoterReport(
        Standing standing,
        long term,
        Position last,
        List<Map<Integer, Address>> groups,
        long start,
        Committed committed,
        long catalog,
        boolean holdsCommands,
        Ancestry ancestry) {
    /** The same voter, as one whose disk holds nothing that counts. */
    public VoterReport asLost(List<Map<Integer, Address>> groups) {
        return new VoterReport(
                Standing.LOST, 0, Position.EMPTY, groups, start, Committed.NOTHING, catalog, false, Ancestry.FOUNDED);
    }

    /** Whether anything shows that a cluster was founded. An init that stopped short of its commit leaves no such sign. */
    public boolean showsACluster() {
        return holdsCommands
                || catalog != 0
                || !committed.position().equals(Position.EMPTY)
                || standing == Standing.LOST
                || standing == Standing.SERVED_WITHOUT_LOG;
    }

    /** Whether this log has been through an override that one of a later era never saw. Either may have come last. */
    boolean isRivalOf(VoterReport later) {
        return last.era() < later.last.era() && !later.ancestry.includes(ancestry);
    }

    /** Whether its log or its bookmark is of an override that a voter which is serving never saw. */
    boolean isForeignTo(VoterReport serving) {
        return serving.last.era() < last.era()
                || Stream.of(ancestry, committed.ancestry())
                        .anyMatch(serving.ancestry.movedTo(serving.last.era())::isRivalOf);
    }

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
