package dev.tideline.cli.salvage;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.SegmentStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A segment's file, outside any node. Its name has its checksum, against which all that is read is verified. Its rows are read as the table's. */
public record SegmentFile(Path path, long id, long checksum, Table table) {
    /** Empty unless the name is a segment's. */
    static Optional<SegmentFile> at(Path path, Table table) {
        return SegmentStore.named(path).map(file -> new SegmentFile(path, file.segment(), file.checksum(), table));
    }

    /** Its id then says nothing, since the catalog may have used that again. */
    boolean isSetAside() {
        return path.toAbsolutePath().normalize().endsWith(Path.of("set-aside").resolve(path.getFileName()));
    }

    int rows() {
        return open().rows();
    }

    /** Whether it has the columns that the table has, or once had. */
    boolean fits() {
        List<Type.Layout> layouts = stored().findFirst().orElseThrow().columns().stream()
                .map(Vector::layout)
                .toList();
        return table.shapes().stream()
                .anyMatch(shape -> layouts.equals(shape.columns().stream()
                        .map(column -> column.type().layout())
                        .toList()));
    }

    /** With the columns that a query sees today. */
    public Stream<Batch> batches() {
        List<Integer> visible = table.visibleOrdinals();
        return stored().map(rows ->
                new Batch(rows.size(), OlderRows.complete(table, rows).columns(visible)));
    }

    private Stream<Batch> stored() {
        SegmentReader reader = open();
        return IntStream.range(0, reader.stripes()).boxed().flatMap(stripe -> reader.readStripe(stripe).stream());
    }

    long[] sortedRowHashes() {
        return batches()
                .flatMapToLong(batch -> LongStream.of(rowHashes(batch)))
                .sorted()
                .toArray();
    }

    /** Unlike a key's hash, these tell 0 from -0, since either may be the row that was deleted. */
    static long[] rowHashes(Batch batch) {
        long[] hashes = RowHash.of(batch.columns(), batch.size());
        for (int column = 0; column < batch.columns().size(); column++) {
            if (batch.column(column) instanceof DoubleVector doubles) {
                for (int row = 0; row < batch.size(); row++) {
                    if (Double.valueOf(-0.0).equals(doubles.get(row))) {
                        hashes[row] = RowHash.mix(hashes[row] + column + 1);
                    }
                }
            }
        }
        return hashes;
    }

    private SegmentReader open() {
        return SegmentReader.open(path, checksum, new ChunkCache(0), () -> {});
    }
}
