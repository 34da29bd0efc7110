package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.EnumSet;
import java.util.Set;

/**
 * Which write a session's load id belongs to. Any other write under it would be dropped as a repeat, or make the first
 * look like one. So after a failure that may pass, the id waits for that write alone. After a mistake in the statement
 * or its data, it goes to the next write, which is the correction.
 */
final class LoadId {
    private static final Set<SqlState> PASSING = EnumSet.of(
            SqlState.OUTCOME_UNKNOWN,
            SqlState.UNREACHABLE,
            SqlState.CANCELLED,
            SqlState.RESOURCE_LIMIT,
            SqlState.INTERNAL);

    /** Null until a write has failed in such a way. */
    private Object owner;

    /** Of all that the owner's COPY was sent; null if it never got to the end. */
    private Long ownersChecksum;

    private Long latestChecksum;

    boolean serves(Object write) {
        latestChecksum = null;
        return owner == null || owner.equals(write);
    }

    /**
     * Other data may be the same rows in another order, or new ones, and so may any data after a COPY that was cut
     * short. Only the client knows.
     */
    void dataEnded(long checksum) {
        if (owner != null && (ownersChecksum == null || ownersChecksum != checksum)) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: tideline.load_id is kept for a COPY that failed, and that had other data"
                            + " or was cut short. SET"
                            + " it again, to the same id if these are the same rows.");
        }
        latestChecksum = checksum;
    }

    void failed(Object write, SqlState why) {
        if (PASSING.contains(why)) {
            owner = write;
            ownersChecksum = ownersChecksum == null ? latestChecksum : ownersChecksum;
        }
    }
}
