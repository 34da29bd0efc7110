package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Writes all of a segment's rows again, in the order of its table's sort key within each stretch of time, or within each tile
 * if it has tiles. Every row keeps its number. Only keys are sorted in memory, a window at a time, and the rows wait on disk.
 */
final class SortedCopy {
    private static final int MOST_WINDOW_ROWS = Segment.MOST_UNTILED_ROWS;

    /** What sorting takes for each row, beside its key. */
    private static final int BYTES_PER_ROW = 40;

    private final Table table;
    private final SegmentReader old;
    private final int stretchRows;
    private final long memoryBytes;
    private final Path scratch;
    private final LargeMerge.Pause pause;

    SortedCopy(
            Table table, SegmentReader old, int stretchRows, long memoryBytes, Path scratch, LargeMerge.Pause pause) {
        this.table = table;
        this.old = old;
        this.stretchRows = stretchRows;
        this.memoryBytes = memoryBytes;
        this.scratch = scratch;
        this.pause = pause;
    }

    /** A filter on time reads whole stretches. They are powers of two, so that a later sort's hold an earlier one's whole. */
    static int stretchRows(long partitionRows, int fewestStretches) {
        return Integer.highestOneBit(Math.clamp(partitionRows / fewestStretches, Chunk.MAX_ROWS, MOST_WINDOW_ROWS));
    }

    /** Empty if a stripe would not fit in memory, as when one key has all the long texts. */
    Optional<SegmentWriter.Head> write(Consumer<byte[]> out) throws InterruptedException {
        SegmentWriter writer = new SegmentWriter(
                table.columns().stream().map(Column::type).toList(), old.tiles(), true, SegmentFormat.of(table), out);
        long width = KeyRange.POSITIONS / old.tiles().tiles();
        int from = 0;
        for (long position = 0; position < KeyRange.POSITIONS; position += width) {
            int end = old.tiles().span(new KeyRange(position, position + width)).toRow();
            while (from < end) {
                int[] places = placesFrom(from, Math.min(end, from + MOST_WINDOW_ROWS));
                if (!writeWindow(from, places, writer)) {
                    return Optional.empty();
                }
                from += places.length;
            }
        }
        return Optional.of(writer.finish());
    }

    /** For as many of these rows as there is memory to sort. */
    private int[] placesFrom(int from, int to) throws InterruptedException {
        List<Batch> keys = new ArrayList<>();
        long bytes = 0;
        for (int stripe = from / Chunk.MAX_ROWS;
                stripe * Chunk.MAX_ROWS < to && (keys.isEmpty() || bytes < memoryBytes);
                stripe++) {
            pause.take();
            int first = stripe * Chunk.MAX_ROWS;
            Batch all = keysOf(stripe);
            int skipped = Math.max(0, from - first);
            keys.add(Batches.slice(all, skipped, Math.min(all.size(), to - first) - skipped));
            bytes += 2 * Batches.bytes(keys.getLast())
                    + (long) BYTES_PER_ROW * keys.getLast().size();
        }
        return KeyOrder.placesOf(Batches.concatenateWithoutRepeats(keys));
    }

    /** The stretch, the key, and the number. */
    private Batch keysOf(int stripe) {
        long[] numbers = old.isNumbered()
                ? ((LongVector) values(old.readColumn(stripe, old.columns()))).values()
                : positionsOf(stripe);
        int rows = rowsOf(stripe);
        long divisor = old.tiles().tiles() == 1 ? stretchRows : Long.MAX_VALUE;
        List<Vector> columns = new ArrayList<>();
        columns.add(new LongVector(
                Arrays.stream(numbers, 0, rows).map(number -> number / divisor).toArray(), null, rows));
        table.sortKey().forEach(column -> columns.add(values(stripe, column)));
        columns.add(new LongVector(numbers, null, rows));
        return new Batch(rows, columns);
    }

    private long[] positionsOf(int stripe) {
        long[] positions = new long[rowsOf(stripe)];
        Arrays.setAll(positions, row -> (long) stripe * Chunk.MAX_ROWS + row);
        return positions;
    }

    private int rowsOf(int stripe) {
        return Math.min(Chunk.MAX_ROWS, old.rows() - stripe * Chunk.MAX_ROWS);
    }

    private Vector values(int stripe, int column) {
        return column < old.columns()
                ? values(old.readColumn(stripe, column))
                : OlderRows.values(table, column, rowsOf(stripe), earlier -> values(stripe, earlier));
    }

    private static Vector values(List<Batch> column) {
        return Batches.concatenateWithoutRepeats(column).column(0);
    }

    /** A row's place follows its number, as a last column by which it is dealt. */
    private boolean writeWindow(int from, int[] places, SegmentWriter writer) throws InterruptedException {
        int to = from + places.length;
        try (TileSorter sorter = TileSorter.byArrival(places.length, memoryBytes / 2, scratch)) {
            for (int stripe = from / Chunk.MAX_ROWS; stripe * Chunk.MAX_ROWS < to; stripe++) {
                pause.take();
                int start = stripe * Chunk.MAX_ROWS;
                for (Batch batch : old.readNumbered(stripe)) {
                    int first = Math.max(from, start);
                    int end = Math.min(to, start + batch.size());
                    if (first < end) {
                        Batch rows = Batches.slice(batch, first - start, end - first);
                        sorter.add(placed(OlderRows.complete(table, rows, old.columns()), places, first - from));
                    }
                    start += batch.size();
                }
            }
            int runs = sorter.finish().length;
            for (int run = 0; run < runs; run++) {
                pause.take();
                if (writer.heldBytes() + sorter.bytesOf(run) > memoryBytes * 3 / 2) {
                    return false;
                }
                writer.add(Arrivals.dropped(Arrivals.sorted(Batches.concatenateWithoutRepeats(sorter.rowsOf(run)))));
            }
        }
        return true;
    }

    private static Batch placed(Batch rows, int[] places, int first) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(
                Arrays.stream(places, first, first + rows.size()).asLongStream().toArray(), null, rows.size()));
        return new Batch(rows.size(), columns);
    }
}
