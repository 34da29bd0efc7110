package dev.tideline.columns;

/** An error for the client. Tests assert on the state; people read the message. */
public class SqlException extends RuntimeException {
    private final SqlState state;
    private int position;

    public SqlException(SqlState state, String message) {
        this(state, message, null);
    }

    public SqlException(SqlState state, String message, Throwable cause) {
        // Where a bad value was met tells nobody anything, and TRY_CAST may meet millions.
        super(message, cause, true, !state.code().startsWith("22"));
        this.state = state;
    }

    public static SqlException notSupported(String what) {
        return new SqlException(SqlState.NOT_SUPPORTED, what + " is not supported");
    }

    public static SqlException nullNotAllowed() {
        return new SqlException(SqlState.NOT_NULL_VIOLATION, "null value violates not-null constraint");
    }

    /** The same error, placed in its statement's text. */
    public SqlException at(int position) {
        SqlException placed = new SqlException(state, getMessage());
        placed.position = position;
        return placed;
    }

    /** Where in the statement it is, counting from one. Zero means nowhere in particular. */
    public int position() {
        return position;
    }

    /** Whether the same values would raise it again, unlike a cancel, a shortage or a fault: the classes 53, 57, 58 and XX. */
    public boolean isCausedByValues() {
        return this instanceof ValueTooLargeException
                || !SqlState.isTrouble(state.code()) && !state.code().startsWith("57");
    }

    public SqlState state() {
        return state;
    }
}
