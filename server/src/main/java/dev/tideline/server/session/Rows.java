package dev.tideline.server.session;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.certificate.Certificate;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** A result that is being read. It ends in null only if it is final; any other end is an exception, every time. */
public final class Rows implements AutoCloseable {
    /** What is behind the rows of a query, for those who watch it. If it hides its work, its user may not. */
    public record Running(
            Certificate certificate, RunningQuery query, BooleanSupplier isCancelled, boolean hidesWork) {}

    private final List<Column> columns;
    private volatile Running running;
    private LongFunction<Batch> source;
    private Runnable onClose;
    private BiConsumer<Long, Optional<Throwable>> onOver = (_, _) -> {};
    private Optional<Throwable> failure = Optional.empty();
    private long given;
    private Supplier<Optional<RowEncoding>> encoding = Optional::empty;
    private BooleanSupplier isCaughtUp = () -> false;

    /** The result on which this is a window, or itself. */
    private final Rows whole;

    private final long keptBytes;
    private volatile Batch current;
    private int position;
    private boolean isFinal;
    private boolean closed;

    /** The source blocks for its next batch, of no more rows than it is asked for, and gives null once the result is final. */
    public Rows(List<Column> columns, LongFunction<Batch> source, Runnable onClose, Running running) {
        this(columns, source, onClose, running, null, running == null ? 0 : planBytes(running, onClose));
    }

    private Rows(
            List<Column> columns,
            LongFunction<Batch> source,
            Runnable onClose,
            Running running,
            Rows whole,
            long keptBytes) {
        this.running = running;
        this.keptBytes = keptBytes;
        this.columns = columns;
        this.source = source;
        this.onClose = onClose;
        this.whole = whole == null ? this : whole;
    }

    public static Rows of(List<Column> columns, List<? extends List<?>> rows) {
        Batch all = Batch.ofRows(columns.stream().map(Column::type).toList(), rows);
        Iterator<Batch> only = List.of(all).iterator();
        return new Rows(columns, _ -> only.hasNext() ? only.next() : null, () -> {}, null, null, Batches.bytes(all));
    }

    /** A statement can be cancelled here, when its query runs and nobody has a result to close yet. */
    private static long planBytes(Running running, Runnable onFailure) {
        try {
            Plan plan = running.certificate().plan();
            return DeepStack.call(() -> 2 * PlanSize.check(plan) + PlanSize.ofRows(plan));
        } catch (RuntimeException | Error thrown) {
            onFailure.run();
            throw thrown;
        }
    }

    /** For a source that may give rows which another node has encoded. It is asked about the latest batch. */
    public Rows encodedAs(Supplier<Optional<RowEncoding>> ofLatestBatch) {
        encoding = ofLatestBatch;
        return this;
    }

    /** For a subscription. A client that asks for some number of rows gets fewer, but at least one, once there are no more for now. */
    public Rows pausingWhen(BooleanSupplier hasNoMoreForNow) {
        isCaughtUp = hasNoMoreForNow;
        return this;
    }

    /** The listener is told once how many rows there were, and of the error if it failed. Closing it early is none. */
    public Rows whenOver(BiConsumer<Long, Optional<Throwable>> listener) {
        onOver = listener;
        return this;
    }

    /** It may work or wait to find that out. */
    boolean isPaused() {
        return !closed && (current == null || position == current.size()) && isCaughtUp.getAsBoolean();
    }

    /** Whether {@link #next} has returned null. */
    public boolean isFinal() {
        return isFinal;
    }

    /** Empty if the latest batch holds values. Only a {@link Request} that names its formats gets any other. */
    public Optional<RowEncoding> encoding() {
        return whole.encoding.get();
    }

    public List<Column> columns() {
        return columns;
    }

    /** Roughly what it takes for as long as it is kept: a query's logical and physical plans, or else all its rows. */
    public long keptBytes() {
        return keptBytes;
    }

    public Optional<Running> running() {
        return Optional.ofNullable(running);
    }

    /** Waits for at least one row, and returns no more than the limit. Null means final. */
    public Batch next(long limit) {
        if (closed && !isFinal) {
            throw new SqlException(SqlState.WRONG_STATE, "this result failed, or was closed, before it was complete");
        }
        while (!isFinal && (current == null || position == current.size())) {
            pull(limit);
        }
        if (isFinal) {
            return null;
        }
        int count = (int) Math.min(limit, current.size() - position);
        position += count;
        given += count;
        return Batches.slice(current, position - count, count);
    }

    /**
     * Hands over rows up to the limit, and returns how many. Fewer means that the result is final or paused. Nobody knows
     * how many had arrived if anything throws, so the result then fails for good, and so does the cursor behind it.
     */
    public long deliver(long limit, Consumer<Batch> out) {
        return deliver(limit, out, () -> {});
    }

    /** @param atEnd passes on the rows that the consumer still holds */
    public long deliver(long limit, Consumer<Batch> out, Runnable atEnd) {
        try {
            long sent = 0;
            while (sent < limit && next(limit - sent) instanceof Batch batch) {
                out.accept(batch);
                sent += batch.size();
                if (sent < limit && limit < Long.MAX_VALUE && whole.isPaused()) {
                    break;
                }
            }
            atEnd.run();
            releaseDelivered();
            whole.releaseDelivered();
            return sent;
        } catch (RuntimeException | Error thrown) {
            whole.failure = Optional.of(thrown);
            isFinal = false;
            whole.isFinal = false;
            close();
            whole.close();
            throw thrown;
        }
    }

    public Rows whole() {
        return whole;
    }

    /** From any thread: the memory that the batch in hand keeps alive. */
    public long bytesInHand() {
        return current instanceof Batch batch ? Batches.bytes(batch) : 0;
    }

    /** From any thread: whether CANCEL QUERY has named its query. */
    public boolean isCancelled() {
        return running instanceof Running query && query.isCancelled().getAsBoolean();
    }

    /** Some of these rows. The source must give no more than it is asked for. Closing the window leaves these open. */
    Rows window(LongFunction<Batch> source) {
        return new Rows(columns, source, () -> {}, null, this, 0);
    }

    /** Cancels whatever is still running. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            current = null;
            onClose.run();
            onOver.accept(given, failure);
            onOver = (_, _) -> {};
        }
    }

    /** A portal may now rest for hours. It keeps no rows that have left, nor a finished query with its lists of segments. */
    private void releaseDelivered() {
        if (current != null && position == current.size()) {
            current = null;
        }
        if (isFinal) {
            running = null;
            source = _ -> null;
            onClose = () -> {};
            encoding = Optional::empty;
        }
    }

    private void pull(long limit) {
        current = null;
        try {
            current = source.apply(limit);
            position = 0;
            isFinal = current == null;
        } catch (RuntimeException | Error thrown) {
            failure = Optional.of(thrown);
            throw thrown;
        } finally {
            if (current == null) {
                close();
            }
        }
    }
}
