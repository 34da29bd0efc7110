package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.table.ColumnStatistics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Encodes rows as a segment, holding one stripe at a time. {@link Directory} describes the file. */
public final class SegmentWriter {
    /** The bytes that go before the chunks in the file, and what the catalog records of it. */
    public record Head(byte[] directory, long checksum, List<ColumnStatistics> statistics) {}

    private final List<Type> types;
    private final TileIndex tiles;
    private final boolean numbered;
    private final IntFunction<BehindNulls> behindNulls;
    private final Consumer<byte[]> out;
    private final List<StatisticsCollector> collectors;
    private final List<Directory.Entry> entries = new ArrayList<>();
    private final List<Batch> stripe = new ArrayList<>();
    private long stripeBytes;
    private int written;

    /**
     * @param tiles says how many rows will come, tile after tile
     * @param out takes the chunks in the order of the file
     */
    public SegmentWriter(List<Type> types, TileIndex tiles, Consumer<byte[]> out) {
        this(types, tiles, false, _ -> BehindNulls.EMPTY, out);
    }

    /**
     * @param numbered whether the rows come with one more column, their {@linkplain SegmentReader#isNumbered numbers}
     * @param behindNulls for each column; it varies only when a file of an earlier build is made again
     */
    public SegmentWriter(
            List<Type> types,
            TileIndex tiles,
            boolean numbered,
            IntFunction<BehindNulls> behindNulls,
            Consumer<byte[]> out) {
        this.behindNulls = behindNulls;
        this.numbered = numbered;
        this.types =
                numbered ? Stream.concat(types.stream(), Stream.of(Type.BIGINT)).toList() : types;
        this.tiles = tiles;
        this.out = out;
        collectors =
                types.stream().map(_ -> new StatisticsCollector(tiles.rows())).toList();
    }

    /** A whole segment in memory, as one tile. */
    public static EncodedSegment encode(List<Type> types, List<Batch> batches) {
        int rows = Math.toIntExact(batches.stream().mapToLong(Batch::size).sum());
        List<byte[]> chunks = new ArrayList<>();
        SegmentWriter writer = new SegmentWriter(types, new TileIndex(rows), chunks::add);
        batches.forEach(writer::add);
        Head head = writer.finish();
        long length = head.directory().length
                + chunks.stream().mapToLong(chunk -> chunk.length).sum();
        ByteBuffer file = ByteBuffer.allocate(Math.toIntExact(length)).put(head.directory());
        chunks.forEach(file::put);
        return new EncodedSegment(file.array(), head.checksum(), rows, head.statistics());
    }

    public void add(Batch batch) {
        for (int from = 0; from < batch.size(); ) {
            int count = Math.min(batch.size() - from, Chunk.MAX_ROWS - written % Chunk.MAX_ROWS);
            stripe.add(Batches.slice(batch, from, count));
            stripeBytes += Batches.bytes(stripe.getLast());
            from += count;
            written += count;
            if (written % Chunk.MAX_ROWS == 0 || written == tiles.rows()) {
                encodeStripe();
            }
        }
    }

    /** Roughly the memory of the rows that wait for their stripe to fill. */
    public long heldBytes() {
        return stripeBytes;
    }

    public Head finish() {
        if (written != tiles.rows()) {
            throw new IllegalStateException(written + " rows came for a segment of " + tiles.rows());
        }
        byte[] directory = Directory.encode(types, entries, tiles, numbered);
        return new Head(
                directory,
                Directory.checksum(directory),
                collectors.stream().map(StatisticsCollector::finish).toList());
    }

    private void encodeStripe() {
        Batch rows = Batches.concatenateWithoutRepeats(stripe);
        stripe.clear();
        stripeBytes = 0;
        for (int column = 0; column < types.size(); column++) {
            if (rows.column(column).layout() != types.get(column).layout()) {
                throw new IllegalArgumentException("Column " + column + " does not hold " + types.get(column));
            }
            Vector values = rows.column(column);
            byte[] chunk = Chunk.encode(
                    values instanceof TextVector text
                            ? behindNulls.apply(column).fill(text)
                            : values);
            entries.add(new Directory.Entry(chunk.length, Directory.checksum(chunk)));
            out.accept(chunk);
        }
        for (int column = 0; column < collectors.size(); column++) {
            collectors.get(column).add(rows.column(column));
        }
    }
}
