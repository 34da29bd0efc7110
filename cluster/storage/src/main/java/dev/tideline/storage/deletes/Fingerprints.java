package dev.tideline.storage.deletes;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Some rows of a segment, each with a 128-bit hash of all that users see of it.
 *
 * @param hashes two words for each row
 * @param probes each row's value in the column by which such rows are looked for
 * @param partitions those that the rows belong in, if their table has a key
 */
@SuppressWarnings("ArrayRecordComponent") // A message, which is never compared.
record Fingerprints(int[] positions, long[] hashes, long[] probes, int[] partitions) {
    static final int NO_COLUMN = -1;
    static final long NULL_PROBE = Long.MIN_VALUE;
    private static final int PROBES_PER_WORD = 4;

    /** So that a search for a few rows reads no other column in nearly all stripes. */
    private static final int FEWEST_WORDS = 1 << 11;

    /**
     * Asks for those of some rows of a segment.
     *
     * @param probeColumn has longs; or {@link #NO_COLUMN}
     * @param filter {@linkplain #filterOf of values}. Unless it is empty, only rows that may have one in that column are wanted.
     */
    record Request(Table table, long segment, long checksum, RowSet rows, int probeColumn, long[] filter) {}

    /** A Bloom filter that sets two bits of one word for each value. It lets at most about one other in fifty through. */
    static long[] filterOf(long[] probes) {
        long[] filter = new long[Math.max(FEWEST_WORDS, probes.length / PROBES_PER_WORD)];
        for (long probe : probes) {
            long hash = RowHash.mix(probe);
            filter[wordOf(hash, filter)] |= bitsOf(hash);
        }
        return filter;
    }

    static Fingerprints read(Request request, SegmentReader file) {
        Table table = request.table();
        IntStream.Builder positions = IntStream.builder();
        LongStream.Builder hashes = LongStream.builder();
        LongStream.Builder probes = LongStream.builder();
        BitSet partitions = new BitSet();
        for (int stripe = 0; stripe * RowSet.BLOCK_ROWS < request.rows().end(); stripe++) {
            BitSet wanted = wanted(request, file, stripe);
            int from = 0;
            for (Batch stored : wanted.isEmpty() ? List.<Batch>of() : file.readStripe(stripe)) {
                int[] some = wanted.get(from, from + stored.size()).stream().toArray();
                if (some.length > 0) {
                    Batch rows = OlderRows.complete(table, stored.gather(some, some.length));
                    Arrays.stream(RowChecksum.ofEach(table, rows)).forEach(hashes);
                    for (int row = 0; row < some.length; row++) {
                        positions.add(stripe * RowSet.BLOCK_ROWS + from + some[row]);
                        probes.add(
                                request.probeColumn() == NO_COLUMN
                                        ? 0
                                        : probe(rows.column(request.probeColumn()), row));
                    }
                    if (!table.partitionKey().isEmpty()) {
                        Arrays.stream(table.partitionsOf(rows)).forEach(partitions::set);
                    }
                }
                from += stored.size();
            }
        }
        return new Fingerprints(
                positions.build().toArray(),
                hashes.build().toArray(),
                probes.build().toArray(),
                partitions.stream().toArray());
    }

    /** One column spares reading the others in most stripes. */
    private static BitSet wanted(Request request, SegmentReader file, int stripe) {
        BitSet wanted = request.rows().block(stripe);
        if (!wanted.isEmpty() && request.filter().length > 0 && request.probeColumn() < file.columns()) {
            int from = 0;
            for (Batch batch : file.readColumn(stripe, request.probeColumn())) {
                for (int row = 0; row < batch.size(); row++) {
                    long hash = RowHash.mix(probe(batch.column(0), row));
                    if ((~request.filter()[wordOf(hash, request.filter())] & bitsOf(hash)) != 0) {
                        wanted.clear(from + row);
                    }
                }
                from += batch.size();
            }
        }
        return wanted;
    }

    private static int wordOf(long hash, long[] filter) {
        return (int) (((hash >>> 32) * filter.length) >>> 32);
    }

    private static long bitsOf(long hash) {
        return (1L << hash) | (1L << (hash >>> 6));
    }

    private static long probe(Vector column, int row) {
        return column.isNull(row) ? NULL_PROBE : ((LongVector) column).values()[row];
    }
}
