package dev.tideline.operators.scan;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The stripe of a segment that a scanner is at, and the rows still wanted. A column is fetched only when asked for. */
final class Stripe {
    final RowMask selection = new RowMask();
    final Slice slice = new Slice(selection);

    /** Room for a bit for each of the slice's rows that passes a filter. */
    final long[] passed = new long[Slice.PASSED_WORDS];

    private final Table table;
    private final List<Integer> ordinals;
    private final Chunk[] chunks;
    private final BitSet fetched = new BitSet();
    private final int placeColumn;
    private SegmentReader segment;
    private int number;
    private long firstPlace;
    private Slice trial;

    Stripe(Plan.Scan scan) {
        table = scan.table();
        ordinals = scan.ordinals();
        placeColumn = ordinals.indexOf(scan.table().placeOrdinal());
        chunks = new Chunk[ordinals.size()];
    }

    void moveTo(long segmentId, SegmentReader segment, int number, int rows) {
        firstPlace = RowHash.mix(segmentId) + (long) number * Chunk.MAX_ROWS;
        this.segment = segment;
        this.number = number;
        Arrays.fill(chunks, null);
        fetched.clear();
        selection.selectFirst(rows);
    }

    /** A chunk of long texts can be tens of megabytes, which an idle scanner must not keep. */
    void leave() {
        segment = null;
        Arrays.fill(chunks, null);
    }

    /** For values that are only tested, whose arrays can be used again at once. */
    Slice trial() {
        trial = trial == null ? new Slice(selection) : trial;
        return trial;
    }

    Chunk chunk(int column) {
        if (chunks[column] == null) {
            Cancellation.check();
            fetched.set(column);
            int ordinal = ordinals.get(column);
            chunks[column] =
                    segment.chunk(number, ordinal, table.column(ordinal).type());
        }
        return chunks[column];
    }

    List<Integer> fetchedOrdinals() {
        return fetched.stream().mapToObj(ordinals::get).sorted().toList();
    }

    /** Decodes the slice's rows. */
    Batch read(int[] columns, Slice slice) {
        List<Vector> vectors = new ArrayList<>(columns.length);
        for (int column : columns) {
            vectors.add(column == placeColumn ? places(slice) : chunk(column).read(slice));
        }
        return new Batch(slice.size(), vectors);
    }

    private Vector places(Slice slice) {
        int[] rows = slice.rows();
        long[] places = new long[slice.size()];
        Arrays.setAll(places, index -> firstPlace + rows[index]);
        return new LongVector(places, null, places.length);
    }
}
