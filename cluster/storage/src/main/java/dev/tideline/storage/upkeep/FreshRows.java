package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.segment.BlockCursor;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.trail.PartRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Reads fresh segments side by side, a block of each at a time, and gives out their rows partition by partition. */
final class FreshRows {
    /** One segment, and how far it has been read. */
    private final class Cursor {
        private final BlockCursor blocks;
        private Batch block = new Batch(0, List.of());
        private int[] partitions = new int[0];
        private int row;

        Cursor(BlockCursor blocks) {
            this.blocks = blocks;
        }

        /** Of its next row, or {@link #ENDED}. */
        int partition() {
            if (row == partitions.length) {
                if (!blocks.hasNext()) {
                    return ENDED;
                }
                block = OlderRows.complete(table, blocks.next());
                partitions = table.partitionsOf(block);
                row = 0;
            }
            return partitions[row];
        }

        /** Some of the next rows, all of one partition. */
        Batch take() {
            int from = row;
            while (row < partitions.length && partitions[row] == partitions[from]) {
                row++;
            }
            return Batches.slice(block, from, row - from);
        }
    }

    private static final int ENDED = Integer.MAX_VALUE;

    private final Table table;
    private final List<Cursor> cursors;

    FreshRows(Table table, List<SegmentReader> parts) {
        this.table = table;
        this.cursors = BlockCursor.sideBySide(parts).stream()
                .map(blocks -> new Cursor(blocks))
                .toList();
    }

    /** Gives out a segment's worth at a time. A partition's rows keep the order of their parts. */
    void deal(long mostBytes, PartRuns runs, ObjIntConsumer<List<Batch>> rowsOfPartition) {
        for (int partition = next(); partition != ENDED; partition = next()) {
            List<Batch> child = new ArrayList<>();
            long rows = 0;
            long bytes = 0;
            for (int part = 0; part < cursors.size(); part++) {
                Cursor cursor = cursors.get(part);
                while (cursor.partition() == partition) {
                    Batch run = cursor.take();
                    long runBytes = Batches.rowBytes(run);
                    if (rows > 0 && (rows + run.size() > Segment.MOST_UNTILED_ROWS || bytes + runBytes > mostBytes)) {
                        rowsOfPartition.accept(child, partition);
                        child = new ArrayList<>();
                        rows = 0;
                        bytes = 0;
                    }
                    child.add(run);
                    runs.add(part, run.size());
                    rows += run.size();
                    bytes += runBytes;
                }
            }
            rowsOfPartition.accept(child, partition);
        }
    }

    private int next() {
        return cursors.stream().mapToInt(Cursor::partition).min().orElse(ENDED);
    }
}
