package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Permission to write files that a later command may commit. Its id is part of its segments' ids, so
 * a node can tell from a file's name whether the file may still be committed.
 *
 * @param owner the node that began it
 * @param withdrawals for each node whose {@linkplain Vouching word} was withdrawn since it began, the last such version
 * @param isLease any number of transactions may commit under it, and only its abortion ends it
 * @param isExpendable no open block depends on it, as none does on a lease or on upkeep
 * @param originals by table, the committed segments of which a large delete has copies under it
 * @param hasExpired it can never commit. It stays listed until it is aborted, to show that no snapshot needs its files.
 */
public record Upload(
        long id,
        int owner,
        @Since(2) Map<Integer, Long> withdrawals,
        @Since(6) boolean isLease,
        @Since(11) boolean isExpendable,
        @Since(12) Map<Long, List<Long>> originals,
        @Since(12) boolean hasExpired) {
    private static final int SEQUENCE_BITS = 24;

    Upload withWithdrawal(int node, long version) {
        return new Upload(
                id,
                owner,
                TreePMap.from(withdrawals).plus(node, version),
                isLease,
                isExpendable,
                originals,
                hasExpired);
    }

    Upload withOriginals(long table, List<Long> segments) {
        List<Long> all = Stream.concat(originals.getOrDefault(table, List.of()).stream(), segments.stream())
                .distinct()
                .toList();
        return new Upload(
                id,
                owner,
                withdrawals,
                isLease,
                isExpendable,
                TreePMap.from(originals).plus(table, all),
                hasExpired);
    }

    Upload expired() {
        return new Upload(id, owner, withdrawals, isLease, isExpendable, Map.of(), true);
    }

    /** The id of an upload's segment; sequences run from 0. */
    public static long segmentId(long upload, int sequence) {
        if (sequence >>> SEQUENCE_BITS != 0) {
            throw new IllegalArgumentException("an upload cannot have " + sequence + " segments");
        }
        return upload << SEQUENCE_BITS | sequence;
    }

    /**
     * An id for a table or user that a transaction creates. Others take the version that creates them, but a transaction
     * may create several, and names them before it has a version.
     */
    public static long objectId(long upload, int sequence) {
        return 1L << 62 | segmentId(upload, sequence);
    }

    /** The version that made the table or user of this id, or that began the upload under which it was made. */
    static long birthOf(long object) {
        return object >>> 62 == 0 ? object : of(object & ~(1L << 62));
    }

    /** The upload that made a segment. */
    public static long of(long segmentId) {
        return segmentId >>> SEQUENCE_BITS;
    }
}
