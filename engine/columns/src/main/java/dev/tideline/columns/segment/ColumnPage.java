package dev.tideline.columns.segment;

import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.StatisticsFormat;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * One column's part of a directory: for each stripe, where its chunk is, and its statistics.
 *
 * @param statistics empty in format 1
 */
record ColumnPage(List<Extent> chunks, List<ColumnStatistics> statistics) {
    /** Offsets count from the first chunk of the file. */
    byte[] encode() {
        WireWriter out = new WireWriter();
        for (int stripe = 0; stripe < chunks.size(); stripe++) {
            chunks.get(stripe)
                    .write(out, stripe == 0 ? 0 : chunks.get(stripe - 1).end());
            ColumnStatistics own = statistics.get(stripe);
            StatisticsFormat.write(
                    out, own, stripe == 0 ? ColumnStatistics.EMPTY : statistics.get(stripe - 1), (int) own.rows());
        }
        return out.toBytes();
    }

    static ColumnPage decode(byte[] bytes, Type.Layout layout, int rows, long firstChunk) {
        WireReader in = new WireReader(bytes);
        List<Extent> chunks = new ArrayList<>();
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int left = rows; left > 0; left -= Chunk.MAX_ROWS) {
            chunks.add(Extent.read(
                    in, chunks.isEmpty() ? firstChunk : chunks.getLast().end()));
            statistics.add(StatisticsFormat.read(
                    in,
                    statistics.isEmpty() ? ColumnStatistics.EMPTY : statistics.getLast(),
                    Math.min(left, Chunk.MAX_ROWS)));
            check(statistics.getLast(), layout);
        }
        return new ColumnPage(chunks, statistics);
    }

    /** Roughly the most memory that a chunk takes once it has been read. */
    long decodedBytes(int stripe) {
        long stored = chunks.get(stripe).length();
        return statistics.isEmpty() ? stored : stored + statistics.get(stripe).textBytes();
    }

    /** The stored bytes and what is made from them. Texts replace their compressed form, which is most of what is stored. */
    long bytesWhileDecoding(int stripe) {
        long stored = chunks.get(stripe).length();
        return stored + Math.max(stored, decodedBytes(stripe) - stored);
    }

    private static void check(ColumnStatistics statistics, Type.Layout layout) {
        Class<?> boxed = switch (layout) {
            case LONG -> Long.class;
            case DOUBLE -> Double.class;
            case WIDE -> BigInteger.class;
            case TEXT -> String.class;
        };
        if (statistics.hasBounds()
                && !(boxed.isInstance(statistics.minimum()) && boxed.isInstance(statistics.maximum()))) {
            throw new MalformedException("A chunk has impossible bounds");
        }
    }
}
