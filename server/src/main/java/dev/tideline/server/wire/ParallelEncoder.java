package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Heap;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.host.Host;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes a result's rows, in order. Once it has proved long, other cores encode whole batches while the caller sends earlier
 * ones. So the caller must {@link #drain} it before it waits, or writes anything else. For one thread.
 */
final class ParallelEncoder implements AutoCloseable {
    private static final int LEAST_SHARED_ROWS = 1024;
    private static final int MOST_PARTS = 8;

    /** Parts are charged to nobody, and a client that stops reading keeps its own. So they are small, and a node has few. */
    private static final long MOST_BATCH_BYTES = 512 << 10;

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final Semaphore SPARE_PARTS = new Semaphore(CORES >= Host.LEAST_CORES_OF_LARGE ? 2 * CORES : 0);

    /** Their texts need nothing of the session's thread, and cannot fail. */
    private static final Set<Type.Kind> PLAIN_KINDS = EnumSet.of(
            Type.Kind.BOOLEAN,
            Type.Kind.SMALLINT,
            Type.Kind.INTEGER,
            Type.Kind.BIGINT,
            Type.Kind.DECIMAL,
            Type.Kind.REAL,
            Type.Kind.DOUBLE,
            Type.Kind.TEXT,
            Type.Kind.DATE,
            Type.Kind.TIMESTAMP,
            Type.Kind.TIMESTAMPTZ,
            Type.Kind.UUID);

    private final class Part extends ByteArrayOutputStream {
        private final MessageWriter writer = new MessageWriter(this);
        private final Consumer<Batch> encoder = encoders.apply(writer);
        private @Nullable Throwable failure;

        void encode(Batch rows) {
            try {
                reset();
                encoder.accept(rows);
                writer.flush();
            } catch (RuntimeException | Error thrown) {
                failure = thrown;
            }
        }

        void send() {
            switch (failure) {
                case null -> out.messages(buf, 0, count);
                case OutOfMemoryError full -> throw Heap.survive(full);
                case RuntimeException thrown -> throw thrown;
                default -> throw (Error) failure;
            }
        }
    }

    private record Begun(Part part, ForkJoinTask<?> task) {}

    private final MessageWriter out;
    private final Consumer<Batch> own;
    private final Function<MessageWriter, Consumer<Batch>> encoders;
    private final Semaphore spareParts;
    private final boolean arePlain;
    private final Deque<Begun> begun = new ArrayDeque<>();
    private final Deque<Part> idle = new ArrayDeque<>();
    private int parts;
    private long rowsTaken;

    /** @param own writes to {@code out}, and gets the first rows */
    ParallelEncoder(
            MessageWriter out,
            List<Column> columns,
            Consumer<Batch> own,
            Function<MessageWriter, Consumer<Batch>> encoders,
            Semaphore spareParts) {
        this.out = out;
        this.own = own;
        this.encoders = encoders;
        this.spareParts = spareParts;
        this.arePlain = columns.stream()
                .allMatch(column -> PLAIN_KINDS.contains(column.type().kind()));
    }

    /** The parts that this node's results share. */
    static Semaphore spareParts() {
        return SPARE_PARTS;
    }

    void write(Batch batch) {
        int step = Math.clamp(
                MOST_BATCH_BYTES / 4 / Long.BYTES / Math.max(1, batch.columns().size()), 1, Batch.USUAL_ROWS);
        if (!arePlain
                || batch.size() < Math.min(step, LEAST_SHARED_ROWS)
                || (parts == 0 && spareParts.availablePermits() == 0)) {
            writeHere(batch);
            return;
        }
        int slices = Math.ceilDiv(batch.size(), step);
        for (int slice = 0, from = 0, to; slice < slices; slice++, from = to) {
            to = (int) ((slice + 1L) * batch.size() / slices);
            share(Batches.slice(batch, from, to - from));
        }
    }

    /** Writes all the rows that it has been given. */
    void drain() {
        while (!begun.isEmpty()) {
            sendOldest();
        }
    }

    /** Drops the rows that it has not written. */
    @Override
    public void close() {
        begun.clear();
        idle.clear();
        spareParts.release(parts);
        parts = 0;
    }

    private void share(Batch rows) {
        while (!begun.isEmpty() && begun.getFirst().task().isDone()) {
            sendOldest();
        }
        Part part = rowsTaken >= LEAST_SHARED_ROWS && isSmall(rows) ? freePart() : null;
        if (part == null) {
            writeHere(rows);
        } else {
            begun.add(
                    new Begun(part, ForkJoinTask.adapt(() -> part.encode(rows)).fork()));
            rowsTaken += rows.size();
        }
    }

    /** On the caller's own thread. */
    void writeHere(Batch rows) {
        drain();
        own.accept(rows);
        rowsTaken += rows.size();
    }

    private @Nullable Part freePart() {
        if (idle.isEmpty() && parts < MOST_PARTS && spareParts.tryAcquire()) {
            parts++;
            return new Part();
        }
        if (idle.isEmpty() && !begun.isEmpty()) {
            sendOldest();
        }
        return idle.poll();
    }

    private void sendOldest() {
        Begun oldest = begun.remove();
        try {
            oldest.task().join();
            oldest.part().send();
        } catch (RuntimeException | Error thrown) {
            // No later row may follow a gap.
            begun.clear();
            throw thrown;
        }
        idle.push(oldest.part());
    }

    private static boolean isSmall(Batch batch) {
        long bytes = 0;
        for (var column : batch.columns()) {
            bytes += column instanceof TextVector text ? text.writtenOutBytes() : (long) Long.BYTES * column.size();
        }
        return bytes <= MOST_BATCH_BYTES;
    }
}
