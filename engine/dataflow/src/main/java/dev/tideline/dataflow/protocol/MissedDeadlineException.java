package dev.tideline.dataflow.protocol;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.List;

/** A job has given up on a partition. It says what it waited for, since the node above it may try too. */
public final class MissedDeadlineException extends SqlException {
    private final List<Outage> outages;

    public MissedDeadlineException(String message, List<Outage> outages) {
        super(SqlState.UNREACHABLE, message);
        this.outages = outages;
    }

    List<Outage> outages() {
        return outages;
    }
}
