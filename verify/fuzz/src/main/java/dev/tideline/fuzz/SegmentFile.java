package dev.tideline.fuzz;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.ChunkFormat;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.segment.Forgery;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Segments. An input is a whole file, or else a format and a column in one number, a count of rows, and one chunk or index. */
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
            seeds.add(SegmentWriter.encode(TYPES, SegmentFormat.UNCOMPRESSED, List.of(batch))
                    .bytes());
            for (int column = 0; column < TYPES.size(); column++) {
                Vector values = batch.column(column);
                seeds.add(seed(column, rows, Chunk.encode(values)));
                seeds.add(seed(
                        TYPES.size() + column,
                        rows,
                        Forgery.unsealed(ChunkFormat.encode(values, 1).parts())));
            }
            seeds.add(seed(TYPES.size(), rows, Forgery.unsealedIndex(batch.column(0))));
        }
        return seeds;
    }

    @Override
    public void take(byte[] input) {
        Forgery segment = forge(input);
        try (var _ = new Allocation()) {
            read(segment);
            readOneRow(segment);
            search(segment);
        }
    }

    private static byte[] seed(int kind, int rows, byte[] chunk) {
        return ByteBuffer.allocate(HEADER_BYTES + chunk.length)
                .put((byte) kind)
                .putChar((char) (rows - 1))
                .put(chunk)
                .array();
    }

    private static Forgery forge(byte[] input) {
        if (input.length < HEADER_BYTES || input[0] < 0 || input[0] >= 2 * TYPES.size()) {
            return Forgery.ofFile(input);
        }
        Type type = TYPES.get(input[0] % TYPES.size());
        int rows = ByteBuffer.wrap(input).getChar(1) + 1;
        byte[] chunk = Arrays.copyOfRange(input, HEADER_BYTES, input.length);
        return input[0] < TYPES.size() ? Forgery.ofChunk(type, rows, chunk) : Forgery.ofParts(type, rows, chunk);
    }

    private static void readOneRow(Forgery segment) {
        try {
            SegmentReader reader = SegmentReader.of(segment.bytes(), segment.checksum());
            if (reader.rows() > 0 && reader.columns() > 0) {
                RowMask last = new RowMask();
                last.selectFirst(Math.min(reader.rows(), Chunk.MAX_ROWS));
                last.select(last.count() - 1, last.count());
                Slice slice = new Slice(last);
                slice.next();
                Chunk[] chunks = new Chunk[1];
                reader.fetch(0, new int[1], new Table(1, "t", Sample.COLUMNS, List.of(), 1), last, chunks);
                chunks[0].read(slice).get(0);
            }
        } catch (SegmentUnavailableException _) {
            // Refusing is right.
        }
    }

    private static void search(Forgery segment) {
        try {
            SegmentReader.of(segment.bytes(), segment.checksum()).search(0, 0, new long[] {0, 1L << 62, -1});
        } catch (SegmentUnavailableException _) {
            // Refusing is right.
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
