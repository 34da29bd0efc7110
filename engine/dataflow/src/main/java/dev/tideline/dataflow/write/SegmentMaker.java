package dev.tideline.dataflow.write;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Slices;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns one attempt's rows into segments. The plan sees to it that the rows of a partition come together, but only the
 * size of the segments depends on that: each row's partition is worked out here, or was with its tile.
 */
public final class SegmentMaker implements Sink {
    /** Rows with this much text may make a whole segment one stripe, which is put together and copied as it is encoded. */
    private static final int LONG_ROW_BYTES = 1024;

    private static final int COPIES_OF_LONG_ROWS = 4;
    private static final long LEAST_SLICE_BYTES = 1 << 20;

    private final Operation.Write write;
    private final Table table;
    private final List<Type> types;
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final long mostBytes;
    private final UnsentSegments out;
    private final List<Batch> waiting = new ArrayList<>();
    private Sink sorter;
    private int turn;
    private int partition;
    private int stretch;
    private int rows;
    private long bytes;

    /**
     * @param turn in a table without a key, partitions take turns at whole segments, beginning with this one
     * @param mostBytes what one segment's rows may take before they are encoded
     */
    public SegmentMaker(Operation.Write write, int turn, long mostBytes, MemoryBudget budget, UnsentSegments out) {
        this.write = write;
        this.table = write.table();
        this.types = table.columns().stream().map(Column::type).toList();
        this.turn = turn;
        this.mostBytes = mostBytes;
        this.budget = budget;
        this.memory = budget.revocable();
        this.out = out;
    }

    /** Likewise, but also for a write of {@link RowChanges}. */
    public static Sink of(Operation.Write write, int turn, long mostBytes, MemoryBudget budget, UnsentSegments out) {
        if (!RowChanges.areOf(write.table())) {
            return new SegmentMaker(write, turn, mostBytes, budget, out);
        }
        Table stored = RowChanges.storedTable(write.table());
        Sink maker = new SegmentMaker(write.into(stored), turn, mostBytes, budget, out);
        return Sink.of(
                changes -> {
                    Batch rows = out.changes().split(changes, stored);
                    if (rows.size() > 0) {
                        maker.accept(rows);
                    }
                },
                maker::finish);
    }

    @Override
    public void accept(Batch batch) {
        if (write.tiles().isEmpty()) {
            Batch admitted = RowChecks.admit(table, batch);
            out.count(RowChecksum.of(table, admitted));
            addUntiled(admitted);
        } else {
            out.count(RowChecksum.of(table, batch));
            sorter = sorter == null ? newSorter(write.tiles().get()) : sorter;
            sorter.accept(batch);
        }
    }

    /** More rows may follow, of other tiles. */
    @Override
    public void finish() {
        if (sorter != null) {
            sorter.finish();
            sorter = null;
        }
        cut();
    }

    private Sink newSorter(Operation.Tile tiles) {
        int tile = types.size();
        List<SortKey> keys = Stream.concat(Stream.of(tile), tiles.orderedBy().stream())
                .map(column -> new SortKey(column, false, true))
                .toList();
        Plan.Sort sort = new Plan.Sort(new Plan.RemoteSource(0, tiles.columns()), keys, Plan.Sort.ALL);
        MemoryBudget own = budget.child();
        return new Sorter(sort, own, Sink.of(sorted -> addTiled(sorted, tiles), own::close));
    }

    private void addTiled(Batch sorted, Operation.Tile tiles) {
        long[] numbers = ((LongVector) sorted.column(types.size())).values();
        Batch batch = new Batch(sorted.size(), sorted.columns().subList(0, types.size()));
        for (int from = 0, to = 0; from < batch.size(); from = to) {
            while (to < batch.size() && numbers[to] == numbers[from]) {
                to++;
            }
            int tile = (int) (numbers[from] / tiles.spacing());
            addRun(batch, from, to, tile / tiles.stretches(), tile % tiles.stretches());
        }
    }

    private void addUntiled(Batch batch) {
        int[] partitions = table.partitionKey().isEmpty() ? new int[batch.size()] : table.partitionsOf(batch);
        for (int from = 0, to = 0; from < batch.size(); from = to) {
            while (to < batch.size() && partitions[to] == partitions[from]) {
                to++;
            }
            addRun(batch, from, to, partitions[from], 0);
        }
    }

    private void addRun(Batch batch, int from, int to, int itsPartition, int itsStretch) {
        if (itsPartition != partition || itsStretch != stretch) {
            cut();
            partition = itsPartition;
            stretch = itsStretch;
        }
        for (int at = from; at < to; ) {
            int count = Math.min(to - at, write.mostSegmentRows() - rows);
            Slices.even(Batches.slice(batch, at, count), Math.max(mostBytes / COPIES_OF_LONG_ROWS, LEAST_SLICE_BYTES))
                    .forEach(this::add);
            at += count;
        }
    }

    /** Short of memory, segments are smaller, and compaction merges them later. */
    private void add(Batch run) {
        waiting.add(run);
        rows += run.size();
        boolean isLong = Batches.textBytes(run) > (long) LONG_ROW_BYTES * run.size();
        bytes += (isLong ? COPIES_OF_LONG_ROWS : 1) * Batches.bytes(run);
        if (rows == write.mostSegmentRows() || bytes >= mostBytes || !memory.tryResize(bytes)) {
            cut();
        }
    }

    private void cut() {
        if (rows == 0) {
            return;
        }
        Cancellation.checkBetweenBatches();
        EncodedSegment file = SegmentWriter.encode(table, waiting);
        waiting.clear();
        rows = 0;
        bytes = 0;
        memory.resize(0);
        out.add(new SegmentSink.NewSegment(
                table.partitionKey().isEmpty() ? turn % table.partitions() : partition,
                write.tiles().isPresent() ? stretch : turn,
                file));
        turn++;
    }
}
