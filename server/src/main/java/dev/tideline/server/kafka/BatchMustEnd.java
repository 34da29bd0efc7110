package dev.tideline.server.kafka;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;

/** A message cannot share a commit with those before it. */
public final class BatchMustEnd extends SqlException {
    private final int place;

    public BatchMustEnd(int place) {
        super(SqlState.WRONG_STATE, "A message needs a commit of its own");
        this.place = place;
    }

    /** Among those that were given. It is never the first. */
    public int place() {
        return place;
    }
}
