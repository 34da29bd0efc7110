package dev.tideline.drill.history;

/**
 * One statement sent through one node, and how it ended. Times are microseconds since 1970, from one monotonic clock.
 *
 * @param state {@link #OK} if CommandComplete was heard, otherwise a SQLSTATE
 */
public record Call(int node, long start, long end, String state, String message) {
    public static final String OK = "00000";
    public static final String NOT_SENT = "08001";
    public static final String CONNECTION_LOST = "08006";
    public static final String CLIENT_GAVE_UP = "HYT00";
    public static final String UNREACHABLE = "58000";
    public static final String OUTCOME_UNKNOWN = "40003";
    public static final String STOPPING = "57P01";
    public static final String OVERFLOW = "22003";
    public static final String NULL_REFUSED = "23502";
    public static final String NO_SUCH_TABLE = "42P01";
    public static final String CONFLICT = "40001";
    public static final String TOO_OLD = "72000";
    public static final String ID_IS_SAVED = "23505";

    public boolean succeeded() {
        return state.equals(OK);
    }

    public boolean ended(String expected) {
        return state.equals(expected);
    }

    /** Whether a write that ended this way may have been saved, or may be yet. */
    public boolean mayHaveSaved() {
        return succeeded() || ended(OUTCOME_UNKNOWN) || ended(CONNECTION_LOST) || ended(CLIENT_GAVE_UP);
    }

    public boolean within(long from, long to) {
        return start >= from && end <= to;
    }

    public boolean overlaps(long from, long to) {
        return start <= to && end >= from;
    }
}
