package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What a session needs of its connection. */
public interface Client {
    /** The SQLSTATE that tells a progress report from other notices. */
    String PROGRESS = "00P01";

    /** That of a notice whose message is a {@link BoundsReport}. */
    String BOUNDS = "00P02";

    /** No more rows are ready, so those that are buffered should leave. */
    void flushRows();

    /** No row may come for long, so even a description should leave. */
    default void flush() {
        flushRows();
    }

    /** Tells the client something that is not an error. */
    void notice(String message);

    /** Tells it of a statement that had no effect, such as a COMMIT outside a block. */
    default void warn(SqlState state, String message) {
        notice(message);
    }

    /** Tells it at once how far its query has got. A client with a view of its own may ignore that. */
    default void progress(String sentence) {}

    /** Likewise, what is known of the rows that wait. */
    default void bounds(BoundsReport report) {}

    /** Its query has to wait in the queue. */
    default void queued() {}

    /** Its query is no longer queued. It may be a part of a write. */
    default void running(Supplier<Progress> progress) {}

    /** Whether it could resume a read through another gateway, given a {@link #ticket}. */
    default boolean wantsTickets() {
        return false;
    }

    default void ticket(QueryTicket ticket, Recurrence recurrence) {}

    /** The ticket that it has brought for its next read, once. */
    default Optional<QueryTicket> takeTicket() {
        return Optional.empty();
    }

    /** A {@link System#nanoTime} by which all of the current statement had arrived. */
    default long lastHeardNanos() {
        return System.nanoTime();
    }

    /** Those of the running statement. */
    default Repeats repeats() {
        return Repeats.NONE;
    }

    /** May take a millisecond. */
    boolean hasGone();

    /** Asks for the data of a COPY FROM. The stream ends only if the client says that it has sent everything. */
    InputStream copyIn(int columns, boolean binary, Interruption interruption);

    /** Call whenever a write with RETURNING has been bound. Fails with 0A000 if the client has been told of other columns. */
    default void willReturn(List<Column> columns) {}

    /** Takes the rows of a RETURNING, which go before the statement's tag. They must be closed. */
    default void returned(Rows rows) {
        rows.close();
    }

    /**
     * Asks whether the tag of the running INSERT, which says one row, can be corrected before it is sent. If so, the supplier is asked
     * for 0 or 1 once the session has {@linkplain Session#checkRows checked its rows}.
     */
    default boolean takesCountLater(LongSupplier count) {
        return false;
    }

    /** Sends the rows as a COPY TO, and returns their number. */
    long copyOut(Rows rows, CopyFormat format);
}
