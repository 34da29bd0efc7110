package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/**
 * Whether a session has saved something of which its client has not heard. Every error but 40003 says that nothing is saved, so
 * each passes through here on its way out. It belongs to the session's thread.
 */
public final class UntoldCommit {
    private final Runnable onDoubt;
    private boolean exists;

    /** @param onDoubt runs whenever the client is told 40003 */
    public UntoldCommit(Runnable onDoubt) {
        this.onDoubt = onDoubt;
    }

    public void markSaved() {
        exists = true;
    }

    boolean exists() {
        return exists;
    }

    public void markTold() {
        exists = false;
    }

    /** The error to send in the place of this one. */
    public SqlException tell(SqlException error) {
        if (exists || error.state() == SqlState.OUTCOME_UNKNOWN) {
            onDoubt.run();
        }
        if (!exists) {
            return error;
        }
        markTold();
        return new SqlException(
                SqlState.OUTCOME_UNKNOWN,
                "The statement is saved, but not all of its result was sent: " + error.getMessage(),
                error);
    }
}
