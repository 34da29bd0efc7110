package dev.tideline.storage.ingest;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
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
    private final int fixedRowBytes;
    private long bufferedBytes;
    private long reportedBytes;

    public SegmentCutter(Table table, long tableRows, LoadMemory memory, Path scratch, Output output) {
        this.types = table.columns().stream().map(Column::type).toList();
        this.partitioner = new Partitioner(table, tableRows);
        this.memory = memory;
        this.spill = new SpillFile(scratch);
        this.output = output;
        this.partitions = new Pending[table.partitions()];
        this.fixedRowBytes = types.stream()
                .mapToInt(type -> type.layout() == Type.Layout.WIDE ? 2 * Long.BYTES : Long.BYTES)
                .sum();
    }

    public void add(Batch batch) {
        int[] partitionOfRow = partitioner.partitionsOf(batch);
        Vector[] columns = batch.columns().toArray(Vector[]::new);
        for (int row = 0; row < partitionOfRow.length; row++) {
            int partition = partitionOfRow[row];
            if (partitions[partition] == null) {
                partitions[partition] = new Pending(partition);
            }
            Pending pending = partitions[partition];
            append(pending, columns, row);
            if (pending.rows >= Shards.STRETCH_ROWS || pending.bytes >= memory.segmentBytes()) {
                cut(pending);
            }
            if (row % Batch.USUAL_ROWS == 0 || row == partitionOfRow.length - 1) {
                keepWithinMemory();
            }
        }
    }

    /** Sends out all the rows that are left. */
    public void flush() {
        pending().forEach(this::cut);
        spill.close();
        reportMemory();
    }

    @Override
    public void close() {
        Arrays.fill(partitions, null);
        bufferedBytes = 0;
        reportMemory();
        spill.close();
    }

    private void append(Pending pending, Vector[] columns, int row) {
        long overhead = 0;
        if (pending.builders == null) {
            pending.builders = types.stream().map(VectorBuilder::new).toArray(VectorBuilder[]::new);
            overhead = (long) columns.length * EMPTY_BUILDER_BYTES;
        }
        long bytes = fixedRowBytes;
        for (int column = 0; column < columns.length; column++) {
            pending.builders[column].add(columns[column], row);
            if (columns[column] instanceof TextVector text && !text.isNull(row)) {
                bytes += text.dictionary().length(text.codes()[row]);
            }
        }
        pending.rows++;
        pending.bytes += bytes;
        pending.bufferedBytes += BUILDER_SLACK * bytes + overhead;
        bufferedBytes += BUILDER_SLACK * bytes + overhead;
    }

    private void keepWithinMemory() {
        reportMemory();
        if (!memory.mustSpill(bufferedBytes)) {
            return;
        }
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
        memory.use(bufferedBytes - reportedBytes);
        reportedBytes = bufferedBytes;
    }

    private List<Pending> pending() {
        return Arrays.stream(partitions)
                .filter(Objects::nonNull)
                .filter(pending -> pending.rows > 0)
                .toList();
    }
}
