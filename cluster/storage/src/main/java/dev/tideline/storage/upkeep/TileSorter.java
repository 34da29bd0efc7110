package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.ingest.RunFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts more rows than fit in memory in the order of their tiles, keeping their order within each. Every load of rows is
 * dealt into one run for each tile, and the runs wait on the local disk.
 */
final class TileSorter implements AutoCloseable {
    private static final Codec<Batch> ROWS = Codec.of(Batch.class);

    private final List<Integer> key;
    private final long loadBytes;
    private final RunFile file;
    private final List<List<RunFile.Run>> runsOfTile;
    private final int[] rowsOfTile;
    private final List<Batch> load = new ArrayList<>();
    private long loadedBytes;

    TileSorter(List<Integer> key, int tiles, long loadBytes, Path scratch) {
        this.key = key;
        this.loadBytes = loadBytes;
        this.file = new RunFile(scratch);
        this.runsOfTile =
                Stream.<List<RunFile.Run>>generate(ArrayList::new).limit(tiles).toList();
        this.rowsOfTile = new int[tiles];
    }

    void add(Batch rows) throws IOException {
        load.add(rows);
        loadedBytes += Batches.bytes(rows);
        if (loadedBytes >= loadBytes) {
            spillLoad();
        }
    }

    TileIndex finish() throws IOException {
        if (!load.isEmpty()) {
            spillLoad();
        }
        return new TileIndex(rowsOfTile);
    }

    /** Once it is finished. Each batch is read from the disk when its turn comes. */
    Iterable<Batch> sorted() {
        List<RunFile.Run> runs = runsOfTile.stream().flatMap(List::stream).toList();
        return () -> runs.stream().map(run -> ROWS.decode(file.read(run))).iterator();
    }

    @Override
    public void close() {
        file.close();
    }

    private void spillLoad() throws IOException {
        int tiles = rowsOfTile.length;
        char[] tileOfRow = new char[load.stream().mapToInt(Batch::size).sum()];
        int[] starts = new int[tiles + 1];
        int row = 0;
        for (Batch batch : load) {
            for (long position : KeyRange.positions(batch.columns(key), batch.size())) {
                tileOfRow[row] = (char) TileIndex.tileOf(position, tiles);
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
                runsOfTile.get(tile).add(file.append(ROWS.encode(Batches.slice(dealt, starts[tile], count))));
                rowsOfTile[tile] += count;
            }
        }
    }
}
