package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.ingest.RunFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Puts more rows than fit in memory in the order of their tiles, keeping their order within each. Every load of rows is
 * dealt into one run for each tile, and the runs wait on the local disk. A tile is a range of keys or, to undo that, of arrivals.
 */
final class TileSorter implements AutoCloseable {
    private static final Codec<Batch> ROWS = Codec.of(Batch.class);
    private static final int ARRIVALS_PER_TILE = Chunk.MAX_ROWS / 8;

    private final Function<Batch, IntStream> tilesOfRows;
    private final long loadBytes;
    private final RunFile file;
    private final List<List<RunFile.Run>> runsOfTile;
    private final int[] rowsOfTile;
    private final List<Batch> load = new ArrayList<>();
    private long loadedBytes;

    static TileSorter byKey(List<Integer> key, int tiles, long loadBytes, Path scratch) {
        Function<Batch, IntStream> tilesOfRows =
                rows -> LongStream.of(KeyRange.positions(rows.columns(key), rows.size()))
                        .mapToInt(position -> TileIndex.tileOf(position, tiles));
        return new TileSorter(tilesOfRows, tiles, loadBytes, scratch);
    }

    /** For rows that are numbered from 0. Each tile has consecutive numbers, and few enough to be sorted in memory. */
    static TileSorter byArrival(int rows, long loadBytes, Path scratch) {
        Function<Batch, IntStream> tilesOfRows =
                batch -> Arrivals.numbers(batch).mapToInt(number -> (int) (number / ARRIVALS_PER_TILE));
        return new TileSorter(tilesOfRows, Math.ceilDiv(rows, ARRIVALS_PER_TILE), loadBytes, scratch);
    }

    private TileSorter(Function<Batch, IntStream> tilesOfRows, int tiles, long loadBytes, Path scratch) {
        this.tilesOfRows = tilesOfRows;
        this.loadBytes = loadBytes;
        this.file = new RunFile(scratch);
        this.runsOfTile =
                Stream.<List<RunFile.Run>>generate(ArrayList::new).limit(tiles).toList();
        this.rowsOfTile = new int[tiles];
    }

    void add(Batch rows) {
        load.add(rows);
        loadedBytes += Batches.bytes(rows);
        if (loadedBytes >= loadBytes) {
            spillLoad();
        }
    }

    /** Gives the number of rows in each tile. */
    int[] finish() {
        if (!load.isEmpty()) {
            spillLoad();
        }
        return rowsOfTile;
    }

    /** Once it is finished. Each batch is read from the disk when its turn comes. */
    Iterable<Batch> sorted() {
        List<RunFile.Run> runs = runsOfTile.stream().flatMap(List::stream).toList();
        return () -> runs.stream().map(run -> ROWS.decode(file.read(run))).iterator();
    }

    /** As {@link #sorted}, for one tile. */
    List<Batch> rowsOf(int tile) {
        return runsOfTile.get(tile).stream()
                .map(run -> ROWS.decode(file.read(run)))
                .toList();
    }

    /** What a tile's rows take on the disk. */
    long bytesOf(int tile) {
        return runsOfTile.get(tile).stream().mapToLong(RunFile.Run::length).sum();
    }

    @Override
    public void close() {
        file.close();
    }

    private void spillLoad() {
        int tiles = rowsOfTile.length;
        char[] tileOfRow = new char[load.stream().mapToInt(Batch::size).sum()];
        int[] starts = new int[tiles + 1];
        int row = 0;
        for (Batch batch : load) {
            for (int tile : tilesOfRows.apply(batch).toArray()) {
                tileOfRow[row] = (char) tile;
                starts[tileOfRow[row++] + 1]++;
            }
        }
        for (int tile = 0; tile < tiles; tile++) {
            starts[tile + 1] += starts[tile];
        }
        Batch dealt = new RadixPartitioner(tileOfRow, starts).deal(load);
        load.clear();
        loadedBytes = 0;
        for (int tile = 0; tile < tiles; tile++) {
            int count = starts[tile + 1] - starts[tile];
            if (count > 0) {
                runsOfTile.get(tile).add(spill(Batches.slice(dealt, starts[tile], count)));
                rowsOfTile[tile] += count;
            }
        }
    }

    private RunFile.Run spill(Batch rows) {
        try {
            return file.append(ROWS.encode(rows));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
