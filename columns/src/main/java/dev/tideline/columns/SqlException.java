package dev.tideline.columns;

/** An error for the client. Tests assert on the state; people read the message. */
public class SqlException extends RuntimeException {
    private final SqlState state;

    public SqlException(SqlState state, String message) {
        this(state, message, null);
    }

    public SqlException(SqlState state, String message, Throwable cause) {
        super(message, cause);
        this.state = state;
    }

    public static SqlException notSupported(String what) {
        return new SqlException(SqlState.NOT_SUPPORTED, what + " is not supported");
    }

    public SqlState state() {
        return state;
    }
}
