package dev.tideline.fuzz;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.Forgery;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Segments. An input is a whole file, or else a column's number, a count of rows and one chunk. */
final class SegmentFile implements Target {
    private static final int HEADER_BYTES = 3;
    private static final List<Type> TYPES =
            Sample.COLUMNS.stream().map(Column::type).toList();

    @Override
    public List<byte[]> seeds() {
        List<byte[]> seeds = new ArrayList<>();
        for (int rows : List.of(1, 40, 1100)) {
            Batch batch = Sample.batch(rows);
            seeds.add(SegmentWriter.encode(TYPES, List.of(batch)).bytes());
            for (int column = 0; column < TYPES.size(); column++) {
                byte[] chunk = Chunk.encode(batch.column(column));
                seeds.add(ByteBuffer.allocate(HEADER_BYTES + chunk.length)
                        .put((byte) column)
                        .putChar((char) (rows - 1))
                        .put(chunk)
                        .array());
            }
        }
        return seeds;
    }

    @Override
    public void take(byte[] input) {
        Forgery segment = input.length >= HEADER_BYTES && input[0] >= 0 && input[0] < TYPES.size()
                ? Forgery.ofChunk(
                        TYPES.get(input[0]),
                        ByteBuffer.wrap(input).getChar(1) + 1,
                        Arrays.copyOfRange(input, HEADER_BYTES, input.length))
                : Forgery.ofFile(input);
        try (var _ = new Allocation()) {
            read(segment);
        }
    }

    private static void read(Forgery segment) {
        boolean intact = SegmentReader.verify(segment.bytes(), segment.checksum());
        try {
            for (Batch batch :
                    SegmentReader.of(segment.bytes(), segment.checksum()).readAll()) {
                batch.columns().forEach(vector -> {
                    for (int row = 0; row < batch.size(); row++) {
                        vector.get(row);
                    }
                });
            }
        } catch (SegmentUnavailableException refused) {
            return;
        }
        if (!intact) {
            throw new AssertionError("A damaged segment was read");
        }
    }
}
