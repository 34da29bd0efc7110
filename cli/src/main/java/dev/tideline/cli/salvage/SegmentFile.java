package dev.tideline.cli.salvage;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.storage.disk.SegmentStore;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A segment's file, outside any node. Its name has its checksum, against which all that is read is verified. */
public record SegmentFile(Path path, long id, long checksum) {
    /** Empty unless the name is a segment's. */
    static Optional<SegmentFile> at(Path path) {
        return SegmentStore.named(path).map(file -> new SegmentFile(path, file.segment(), file.checksum()));
    }

    /** Its id then says nothing, since the catalog may have used that again. */
    boolean isSetAside() {
        return path.toAbsolutePath().normalize().endsWith(Path.of("set-aside").resolve(path.getFileName()));
    }

    int rows() {
        return open().rows();
    }

    public Stream<Batch> batches() {
        SegmentReader reader = open();
        return IntStream.range(0, reader.stripes()).boxed().flatMap(stripe -> reader.readStripe(stripe).stream());
    }

    long[] sortedRowHashes() {
        return batches()
                .flatMapToLong(batch -> LongStream.of(RowHash.of(batch.columns(), batch.size())))
                .sorted()
                .toArray();
    }

    private SegmentReader open() {
        return SegmentReader.open(path, checksum, new ChunkCache(0), () -> {});
    }
}
