package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes rows as a segment. {@link Directory} describes the file. */
public final class SegmentWriter {
    private final List<byte[]> chunks = new ArrayList<>();
    private final List<StatisticsCollector> collectors;

    private SegmentWriter(List<Type> types, int rows) {
        collectors = types.stream().map(_ -> new StatisticsCollector(rows)).toList();
    }

    public static EncodedSegment encode(List<Type> types, List<Batch> batches) {
        int rows = Math.toIntExact(batches.stream().mapToLong(Batch::size).sum());
        SegmentWriter writer = new SegmentWriter(types, rows);
        List<Batch> stripe = new ArrayList<>();
        int written = 0;
        for (Batch batch : batches) {
            for (int from = 0; from < batch.size(); ) {
                int count = Math.min(batch.size() - from, Chunk.MAX_ROWS - written % Chunk.MAX_ROWS);
                stripe.add(Batches.slice(batch, from, count));
                from += count;
                written += count;
                if (written % Chunk.MAX_ROWS == 0 || written == rows) {
                    writer.addStripe(types, Batches.concatenate(stripe));
                    stripe.clear();
                }
            }
        }
        return writer.finish(types, rows);
    }

    private void addStripe(List<Type> types, Batch stripe) {
        for (int column = 0; column < types.size(); column++) {
            if (stripe.column(column).layout() != types.get(column).layout()) {
                throw new IllegalArgumentException("Column " + column + " does not hold " + types.get(column));
            }
            chunks.add(Chunk.encode(stripe.column(column)));
            collectors.get(column).add(stripe.column(column));
        }
    }

    private EncodedSegment finish(List<Type> types, int rows) {
        byte[] directory = Directory.encode(rows, types, chunks);
        long length = directory.length
                + chunks.stream().mapToLong(chunk -> chunk.length).sum();
        ByteBuffer file = ByteBuffer.allocate(Math.toIntExact(length)).put(directory);
        chunks.forEach(file::put);
        return new EncodedSegment(
                file.array(),
                Directory.checksum(directory),
                rows,
                collectors.stream().map(StatisticsCollector::finish).toList());
    }
}
