package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.upkeep.Remake.Guess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The rows of a file that a merge may have made, of some table, and guesses at those of its parts. */
final class MergedRows {
    /** The values that a part has in one column. */
    private record Bounds(int column, long least, long greatest) {
        int[] rowsWithin(Vector vector) {
            long[] values = ((LongVector) vector).values();
            return IntStream.range(0, vector.size())
                    .filter(row -> least <= values[row] && values[row] <= greatest)
                    .toArray();
        }

        List<Bounds> halves() {
            long middle = least + (greatest - least >>> 1);
            return List.of(new Bounds(column, least, middle), new Bounds(column, middle + 1, greatest));
        }
    }

    private final SegmentReader reader;
    private final long memoryBytes;
    private final Path scratch;
    private int lastStripe = -1;
    private List<Batch> lastBatches;

    MergedRows(SegmentReader reader, long memoryBytes, Path scratch) {
        this.scratch = scratch;
        this.memoryBytes = memoryBytes;
        this.reader = reader;
    }

    int size() {
        return reader.rows();
    }

    int columns() {
        return reader.columns();
    }

    boolean isTiled() {
        return reader.tiles().tiles() > 1;
    }

    int[] possiblePartitions(Table table) {
        Batch first = Arrivals.dropped(stripe(0).getFirst());
        List<Type.Layout> layouts = first.columns().stream().map(Vector::layout).toList();
        boolean fits = table.shapes().stream()
                .anyMatch(shape -> layouts.equals(shape.columns().stream()
                        .map(column -> column.type().layout())
                        .toList()));
        if (!fits || isTiled() && table.partitionKey().isEmpty()) {
            return new int[0];
        }
        return table.partitionKey().isEmpty()
                ? IntStream.range(0, table.partitions()).toArray()
                : table.partitionsOf(Batches.slice(first, 0, 1));
    }

    /** Supposes that so many of the file's rows arrived before the part's. */
    List<Guess> after(Table table, int rowsBefore, Segment part) {
        List<Guess> guesses = new ArrayList<>();
        if (!isTiled()) {
            Consumer<Consumer<Batch>> rows = out -> read(rowsBefore, rowsBefore + part.rows(), out);
            TileIndex whole = new TileIndex(part.rows());
            if (part.rows() > Segment.MOST_UNTILED_ROWS && !table.partitionKey().isEmpty()) {
                TileIndex tiles = tilesOf(rows, table, part);
                Consumer<Consumer<Batch>> tiled = out -> readTiled(rows, table, tiles.tiles(), out);
                guesses.add(numbered(tiles, tiled, rowsBefore));
                guesses.add(unnumbered(tiles, tiled));
                guesses.add(numbered(whole, rows, rowsBefore));
            }
            guesses.add(unnumbered(whole, rows));
        }
        if (reader.isNumbered()) {
            guesses.addAll(sortedBy(new Bounds(reader.columns(), rowsBefore, rowsBefore + part.rows() - 1), part));
        }
        return guesses;
    }

    /**
     * Earlier builds did not number the rows that they tiled. A column that rose as they arrived, such as a serial
     * number or a time, does as well.
     */
    List<Guess> byRisingColumns(Segment part) {
        List<Guess> guesses = new ArrayList<>();
        for (int column = 0; column < Math.min(part.statistics().size(), reader.columns()); column++) {
            ColumnStatistics known = part.statistics().get(column);
            if (known.nulls() == 0 && known.minimum() instanceof Long least && known.maximum() instanceof Long most) {
                guesses.addAll(sortedBy(new Bounds(column, least, most), part));
            }
        }
        return guesses;
    }

    /** A large part may have had numbers, and tiles of its own, each of which became several neighbouring ones. */
    private List<Guess> sortedBy(Bounds bounds, Segment part) {
        boolean large = part.rows() > Segment.MOST_UNTILED_ROWS;
        // Sorting holds the rows three times.
        long mostRows = Math.max(1, memoryBytes / 3 * part.rows() / CompactionPolicy.decodedBytes(part));
        List<Guess> guesses = new ArrayList<>();
        for (int tiles : large ? List.of(TilingPolicy.tiles(part.rows()), 1) : List.of(1)) {
            long width = KeyRange.POSITIONS / tiles;
            List<TileIndex.Span> spans = IntStream.range(0, tiles)
                    .mapToObj(tile -> reader.tiles().span(new KeyRange(tile * width, (tile + 1) * width)))
                    .toList();
            int[] counts = spans.stream().mapToInt(span -> count(span, bounds)).toArray();
            if (IntStream.of(counts).asLongStream().sum() == part.rows()) {
                TileIndex index = new TileIndex(counts);
                Consumer<Consumer<Batch>> rows = out -> spans.forEach(span -> readSorted(span, bounds, mostRows, out));
                if (large && bounds.column() == reader.columns()) {
                    guesses.add(numbered(index, rows, bounds.least()));
                }
                guesses.add(unnumbered(index, rows));
            }
        }
        return guesses;
    }

    private static TileIndex tilesOf(Consumer<Consumer<Batch>> rows, Table table, Segment part) {
        int[] counts = new int[TilingPolicy.tiles(part.rows())];
        rows.accept(batch -> {
            for (long position : KeyRange.positions(batch.columns(table.partitionKey()), batch.size())) {
                counts[TileIndex.tileOf(position, counts.length)]++;
            }
        });
        return new TileIndex(counts);
    }

    private void readTiled(Consumer<Consumer<Batch>> rows, Table table, int tiles, Consumer<Batch> out) {
        try (TileSorter sorter = TileSorter.byKey(table.partitionKey(), tiles, memoryBytes / 2, scratch)) {
            rows.accept(sorter::add);
            sorter.finish();
            sorter.sorted().forEach(out);
        }
    }

    private static Guess numbered(TileIndex tiles, Consumer<Consumer<Batch>> rows, long first) {
        return new Guess(tiles, true, out -> rows.accept(batch -> out.accept(Arrivals.shifted(batch, -first))));
    }

    private static Guess unnumbered(TileIndex tiles, Consumer<Consumer<Batch>> rows) {
        return new Guess(tiles, false, out -> rows.accept(batch -> out.accept(Arrivals.dropped(batch))));
    }

    private int count(TileIndex.Span span, Bounds bounds) {
        int count = 0;
        for (int stripe = span.fromRow() / Chunk.MAX_ROWS; stripe * Chunk.MAX_ROWS < span.toRow(); stripe++) {
            int start = stripe * Chunk.MAX_ROWS;
            for (Batch batch : reader.readColumn(stripe, bounds.column())) {
                for (int row : bounds.rowsWithin(batch.column(0))) {
                    count += span.fromRow() <= start + row && start + row < span.toRow() ? 1 : 0;
                }
                start += batch.size();
            }
        }
        return count;
    }

    /** More rows than fit in memory are taken a half at a time. Those with one value are in order as they are. */
    private void readSorted(TileIndex.Span span, Bounds bounds, long mostRows, Consumer<Batch> out) {
        int count = count(span, bounds);
        if (bounds.least() == bounds.greatest()) {
            pick(span, bounds, out);
        } else if (count > mostRows) {
            bounds.halves().forEach(half -> readSorted(span, half, mostRows, out));
        } else if (count > 0) {
            List<Batch> picked = new ArrayList<>();
            pick(span, bounds, picked::add);
            Batch all = Batches.concatenateWithoutRepeats(picked);
            picked.clear();
            long[] values = ((LongVector) all.column(bounds.column())).values();
            int[] order = IntStream.range(0, count)
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> values[row]))
                    .mapToInt(row -> row)
                    .toArray();
            out.accept(all.gather(order, count));
        }
    }

    private void pick(TileIndex.Span span, Bounds bounds, Consumer<Batch> out) {
        read(span.fromRow(), span.toRow(), batch -> {
            int[] rows = bounds.rowsWithin(batch.column(bounds.column()));
            if (rows.length > 0) {
                out.accept(Batches.trimmed(batch.gather(rows, rows.length)));
            }
        });
    }

    private void read(int from, int to, Consumer<Batch> out) {
        for (int stripe = from / Chunk.MAX_ROWS; stripe * Chunk.MAX_ROWS < to; stripe++) {
            int start = stripe * Chunk.MAX_ROWS;
            for (Batch batch : stripe(stripe)) {
                int first = Math.max(from - start, 0);
                int end = Math.min(to - start, batch.size());
                if (first < end) {
                    out.accept(Batches.slice(batch, first, end - first));
                }
                start += batch.size();
            }
        }
    }

    private List<Batch> stripe(int stripe) {
        if (stripe != lastStripe) {
            lastBatches = reader.readNumbered(stripe);
            lastStripe = stripe;
        }
        return lastBatches;
    }
}
