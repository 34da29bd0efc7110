package dev.tideline.server.handover;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A read that this node coordinates. */
public interface OwnRun {
    /** Starts one for a client of this node. */
    interface ForClient {
        /** Whenever the run would wait, it asks whether it leaves. If so, it ends with {@link LeftException}. */
        OwnRun start(BooleanSupplier leaves);
    }

    /** Starts one outside any transaction. */
    interface OnBasis {
        /** The snapshot is that of the basis, if it names one. The caller keeps its files. */
        OwnRun start(Request request, Caller caller, ReadBasis basis, Optional<CatalogState> snapshot);
    }

    /** The run has ended here, to go on elsewhere. */
    final class LeftException extends SqlException {
        public LeftException() {
            super(SqlState.CANCELLED, "This node is slow, and has handed the query to another.");
        }
    }

    List<Column> columns();

    /** {@link ReadBasis#LATEST} if it needed no snapshot. */
    long version();

    /** Whether it reads what only this node can say, or gives rows that cannot be passed on. */
    boolean mustStay();

    Recurrence recurrence();

    Rows.@Nullable Running running();

    /** Waits for rows. Null means final. */
    @Nullable
    Batch next(long maxRows);

    void close();

    /** Closes one that its gateway will run instead, and list. */
    default void decline() {
        close();
    }
}
