package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.TooDeepException;
import dev.tideline.columns.wire.UnknownTagException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Whatever goes wrong inside an operator ends that query, and nothing else. */
public final class Errors {
    private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

    private Errors() {}

    /** @param query how the log should name it */
    public static SqlException forClient(String query, Throwable failure) {
        if (Cancellation.unwrap(failure) instanceof SqlException known) {
            return known;
        }
        if (failure instanceof OutOfMemoryError outOfMemory) {
            return Heap.survive(outOfMemory);
        }
        if (failure instanceof UnknownTagException unknown) {
            return new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "A node has too old a build for this query. Try again once all are upgraded. "
                            + unknown.getMessage() + ".");
        }
        if (failure instanceof StackOverflowError || failure instanceof TooDeepException) {
            return new SqlException(
                    SqlState.RESOURCE_LIMIT, "The statement, or a pattern in it, is nested too deeply.");
        }
        LOG.error("{} failed unexpectedly", query, failure);
        return new SqlException(SqlState.INTERNAL, "Internal error: " + failure, failure);
    }

    public static Message.Failed report(JobId job, Throwable failure) {
        SqlException error = forClient(job.query().toString(), failure);
        LOG.atLevel(SqlState.isTrouble(error.state().code()) ? Level.INFO : Level.DEBUG)
                .log("{} fails here with {}", job.query(), error.state().code());
        return new Message.Failed(
                job,
                error.state(),
                error.getMessage(),
                error instanceof MissedDeadlineException missed ? missed.outages() : List.of());
    }
}
