package dev.tideline.server.kafka;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Map;

/** Some messages cannot be rows of a table. It has them all, so that many cost no more than one. */
public final class BadMessages extends SqlException {
    private final transient Map<Integer, SqlException> causes;

    public BadMessages(Map<Integer, SqlException> causes) {
        super(SqlState.BAD_COPY_FORMAT, "Some messages are bad");
        this.causes = causes;
    }

    /** By the messages' places among those that were given. */
    public Map<Integer, SqlException> causes() {
        return causes;
    }
}
