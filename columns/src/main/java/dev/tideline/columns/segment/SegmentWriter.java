package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.wire.Codec;
import java.util.List;
import java.util.stream.IntStream;

/** Stores rows in their wire form. */
public final class SegmentWriter {
    private SegmentWriter() {}

    public static EncodedSegment encode(List<Type> types, List<Batch> batches) {
        Batch all = Batches.concatenate(batches);
        byte[] bytes = Codec.of(Batch.class).encode(all);
        List<ColumnStatistics> statistics = all.columns().stream()
                .map(column -> new ColumnStatistics(
                        null,
                        null,
                        all.size(),
                        IntStream.range(0, all.size()).filter(column::isNull).count(),
                        all.size()))
                .toList();
        return new EncodedSegment(bytes, RowHash.ofBytes(bytes, 0, bytes.length), all.size(), statistics);
    }
}
