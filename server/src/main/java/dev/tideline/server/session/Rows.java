package dev.tideline.server.session;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.certificate.Certificate;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A result that is being read. It ends in null only if it is final; any other end is an exception, every time. */
public final class Rows implements AutoCloseable {
    /** What is behind the rows of a query, for those who watch it. */
    public record Running(Certificate certificate, RunningQuery query) {}

    private final List<Column> columns;
    private final Running running;
    private final Supplier<Batch> source;
    private final Runnable onClose;
    private final long planBytes;
    private Batch current;
    private int position;
    private boolean isFinal;
    private boolean closed;

    /** The source blocks for its next batch, and gives null once the result is final. */
    public Rows(List<Column> columns, Supplier<Batch> source, Runnable onClose) {
        this(columns, source, onClose, null);
    }

    public Rows(List<Column> columns, Supplier<Batch> source, Runnable onClose, Running running) {
        this.running = running;
        this.planBytes =
                running == null ? 0 : 2 * PlanSize.check(running.certificate().plan());
        this.columns = columns;
        this.source = source;
        this.onClose = onClose;
    }

    public static Rows of(List<Column> columns, List<? extends List<?>> rows) {
        Iterator<Batch> only = List.of(
                        Batch.ofRows(columns.stream().map(Column::type).toList(), rows))
                .iterator();
        return new Rows(columns, () -> only.hasNext() ? only.next() : null, () -> {});
    }

    public List<Column> columns() {
        return columns;
    }

    /** Roughly what its logical and physical plans take, for as long as it is kept. */
    public long planBytes() {
        return planBytes;
    }

    public Optional<Running> running() {
        return Optional.ofNullable(running);
    }

    /** Waits for at least one row, and returns no more than the limit. Null means final. */
    public Batch next(long limit) {
        if (closed && !isFinal) {
            throw new SqlException(SqlState.UNKNOWN_CURSOR, "this result was closed before it was complete");
        }
        while (!isFinal && (current == null || position == current.size())) {
            pull();
        }
        if (isFinal) {
            return null;
        }
        int count = (int) Math.min(limit, current.size() - position);
        position += count;
        return Batches.slice(current, position - count, count);
    }

    /** A window on the next rows. Closing it leaves these open. */
    Rows take(long count) {
        long[] left = {count};
        Supplier<Batch> window = () -> {
            Batch batch = left[0] > 0 ? next(left[0]) : null;
            left[0] -= batch == null ? 0 : batch.size();
            return batch;
        };
        return new Rows(columns, window, () -> {});
    }

    /** Cancels whatever is still running. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onClose.run();
        }
    }

    private void pull() {
        current = null;
        try {
            current = source.get();
            position = 0;
            isFinal = current == null;
        } finally {
            if (current == null) {
                close();
            }
        }
    }
}
