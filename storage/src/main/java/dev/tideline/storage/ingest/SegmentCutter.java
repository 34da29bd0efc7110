package dev.tideline.storage.ingest;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.placement.Shards;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Turns a stream of rows into few, large segments, each of one partition and in arrival order. When
 * memory runs out, rows wait on the local disk instead of leaving as hundreds of small segments.
 */
public final class SegmentCutter implements AutoCloseable {
    public interface Output {
        /** Takes a segment that follows {@code rowsBefore} rows of this write in its partition. */
        void accept(int partition, long rowsBefore, EncodedSegment segment);
    }

    private static final long MOST_SPILLED_BYTES = 4L << 30;
    /** A builder's arrays double as they grow, so up to half of them is unused. */
    private static final int BUILDER_SLACK = 2;

    private static final int EMPTY_BUILDER_BYTES = 256;

    /** The rows of one partition that are not yet in a segment: first the runs, then the builders. */
    private final class Pending {
        final int partition;
        final List<SpillFile.Run> runs = new ArrayList<>();
        VectorBuilder[] builders;
        long bufferedBytes;
        int rows;
        long bytes;
        long rowsBefore;

        Pending(int partition) {
            this.partition = partition;
        }
    }

    private final List<Type> types;
    private final Partitioner partitioner;
    private final LoadMemory memory;
    private final SpillFile spill;
    private final Output output;
    private final Pending[] partitions;
    private Window window;
    private long bufferedBytes;
    private long reportedBytes;

    public SegmentCutter(Table table, long tableRows, LoadMemory memory, Path scratch, Output output) {
        this.types = table.columns().stream().map(Column::type).toList();
        this.partitioner = new Partitioner(table, tableRows);
        this.memory = memory;
        this.spill = new SpillFile(scratch);
        this.output = output;
        this.partitions = new Pending[table.partitions()];
        this.window = new Window(table.partitions());
    }

    public void add(Batch batch) {
        window.add(batch, partitioner.partitionsOf(batch));
        if (window.isFull()) {
            deal();
        }
        reportMemory();
        if (memory.mustSpill(reportedBytes)) {
            deal();
            spillAll();
        }
    }

    /** Sends out all the rows that are left. */
    public void flush() {
        deal();
        pending().forEach(this::cut);
        spill.close();
        reportMemory();
    }

    @Override
    public void close() {
        Arrays.fill(partitions, null);
        window = new Window(partitions.length);
        bufferedBytes = 0;
        reportMemory();
        spill.close();
    }

    private void deal() {
        window.forEachRun((partition, from, to) -> {
            if (partitions[partition] == null) {
                partitions[partition] = new Pending(partition);
            }
            Pending pending = partitions[partition];
            for (int position = from; position < to; ) {
                position = append(pending, position, to);
                if (isFull(pending)) {
                    cut(pending);
                }
            }
        });
        window = new Window(partitions.length);
    }

    /** Takes rows from the window until the segment is full, and returns the position reached. */
    private int append(Pending pending, int from, int to) {
        long bytesBefore = pending.bytes;
        int end = from;
        while (end < to && !isFull(pending)) {
            pending.rows++;
            pending.bytes += window.bytesAt(end++);
        }
        long added = BUILDER_SLACK * (pending.bytes - bytesBefore);
        if (pending.builders == null) {
            pending.builders = types.stream().map(VectorBuilder::new).toArray(VectorBuilder[]::new);
            added += (long) types.size() * EMPTY_BUILDER_BYTES;
        }
        window.copy(from, end, pending.builders);
        pending.bufferedBytes += added;
        bufferedBytes += added;
        return end;
    }

    private boolean isFull(Pending pending) {
        return pending.rows >= Shards.STRETCH_ROWS || pending.bytes >= memory.segmentBytes();
    }

    private void spillAll() {
        boolean spilled = pending().stream().allMatch(pending -> pending.builders == null || trySpill(pending));
        if (!spilled || spill.size() > MOST_SPILLED_BYTES) {
            flush();
        }
        reportMemory();
    }

    /** False if the local disk is full or failing, which costs small segments but not the write. */
    private boolean trySpill(Pending pending) {
        try {
            pending.runs.add(spill.append(SegmentWriter.encode(types, List.of(buffered(pending)))));
            dropBuffer(pending);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void cut(Pending pending) {
        EncodedSegment segment = memory.withSegmentRoom(() -> {
            List<Batch> batches = new ArrayList<>();
            pending.runs.forEach(run -> batches.addAll(spill.read(run)));
            if (pending.builders != null) {
                batches.add(buffered(pending));
            }
            return SegmentWriter.encode(types, batches);
        });
        dropBuffer(pending);
        pending.runs.clear();
        pending.rows = 0;
        pending.bytes = 0;
        output.accept(pending.partition, pending.rowsBefore, segment);
        pending.rowsBefore += segment.rows();
    }

    private static Batch buffered(Pending pending) {
        return new Batch(
                pending.builders[0].size(),
                Arrays.stream(pending.builders).map(VectorBuilder::build).toList());
    }

    private void dropBuffer(Pending pending) {
        bufferedBytes -= pending.bufferedBytes;
        pending.bufferedBytes = 0;
        pending.builders = null;
    }

    private void reportMemory() {
        long bytes = bufferedBytes + window.bytes();
        memory.use(bytes - reportedBytes);
        reportedBytes = bytes;
    }

    private List<Pending> pending() {
        return Arrays.stream(partitions)
                .filter(Objects::nonNull)
                .filter(pending -> pending.rows > 0)
                .toList();
    }
}
