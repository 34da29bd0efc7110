package dev.tideline.operators.scan;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.OrderedChunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The stripe of a segment that a scanner is at, and the rows still wanted. A column is fetched only when asked for, and perhaps only for those rows. */
final class Stripe {
    final RowMask selection = new RowMask();
    final Slice slice = new Slice(selection);

    /** Room for a bit for each of the slice's rows that passes a filter. */
    final long[] passed = new long[Slice.PASSED_WORDS];

    /** What the hidden columns call the segment's first row. */
    int firstNumber;

    private final Table table;
    private final List<Integer> ordinals;
    private final int[] stored;

    /** By the table's ordinals, since a key range needs the partition key whether or not the scan has it. */
    private final Chunk[] chunks;

    /** Those of which most blocks were wanted. */
    private final BitSet fetched = new BitSet();

    private StripeReader segment;
    private int number;
    private long segmentId;
    private Slice trial;

    /** Never read: storing it stops the compiler from dropping the loads. */
    private int touched;

    Stripe(Plan.Scan scan) {
        table = scan.table();
        ordinals = scan.ordinals();

        chunks = new Chunk[table.columns().size()];
        stored = ordinalsOf(IntStream.range(0, ordinals.size()).toArray());
    }

    /** Cached chunks are all taken now, side by side, since the way to each is a chain of cache misses. */
    void moveTo(long segmentId, StripeReader segment, int number) {
        this.segmentId = segmentId;
        this.segment = segment;
        this.number = number;
        Arrays.fill(chunks, null);
        fetched.clear();
        segment.peek(number, stored, chunks);
        for (int ordinal : stored) {
            touched += chunks[ordinal] instanceof OrderedChunk chunk ? chunk.touch() : 0;
        }
    }

    /** Whether the column has been fetched, and can be tested without unpacking it. */
    boolean hasOrdered(int column) {
        int ordinal = ordinals.get(column);
        return ordinal < chunks.length && chunks[ordinal] instanceof OrderedChunk;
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
        return chunkAt(ordinals.get(column));
    }

    /** Any thread may ask, of any stripe. */
    PushedPredicate.Statistics statistics(StripeReader ofSegment, int ofStripe) {
        return column -> ofSegment.statistics(ofStripe, ordinals.get(column));
    }

    List<Integer> fetchedOrdinals() {
        return fetched.stream().boxed().toList();
    }

    /** Drops the rows whose partition keys are outside the range. */
    void keepKeys(KeyRange range) {
        Slice slice = trial();
        for (slice.rewind(); slice.next(); ) {
            slice.recycle();
            List<Vector> keys = table.partitionKey().stream()
                    .map(ordinal -> chunkAt(ordinal).read(slice))
                    .toList();
            long[] positions = KeyRange.positions(keys, slice.size());
            for (int from = 0; from < positions.length; from += Long.SIZE) {
                passed[from >>> 6] = inside(range, positions, from, Math.min(positions.length, from + Long.SIZE));
            }
            slice.keep(passed);
        }
    }

    /** Decodes the slice's rows. */
    Batch read(int[] columns, Slice slice) {
        List<Vector> vectors = new ArrayList<>(columns.length);
        for (int column : columns) {
            int ordinal = ordinals.get(column);
            vectors.add(
                    ordinal < table.placeOrdinal() ? chunk(column).read(slice) : hidden(table.column(ordinal), slice));
        }
        return new Batch(slice.size(), vectors);
    }

    /** Those of the table's columns that the scan's stand for. */
    int[] ordinalsOf(int[] columns) {
        return Arrays.stream(columns)
                .map(ordinals::get)
                .filter(ordinal -> ordinal < chunks.length)
                .distinct()
                .toArray();
    }

    private Chunk chunkAt(int ordinal) {
        if (chunks[ordinal] == null) {
            fetch(new int[] {ordinal});
        } else if (!fetched.get(ordinal) && segment.isReadWhole(number, selection)) {
            fetched.set(ordinal);
        }
        return chunks[ordinal];
    }

    /** For the rows that are left, and all at once. */
    void fetch(int[] wanted) {
        if (segment.isReadWhole(number, selection)) {
            for (int ordinal : wanted) {
                fetched.set(ordinal);
            }
        }
        segment.fetch(number, wanted, table, selection, chunks);
    }

    /** A bit for each position. It has no branch, since which rows pass cannot be predicted. */
    private static long inside(KeyRange range, long[] positions, int from, int to) {
        long bits = 0;
        for (int row = from; row < to; row++) {
            bits |= ((positions[row] - range.to() & ~(positions[row] - range.from())) >>> 63) << row;
        }
        return bits;
    }

    private Vector hidden(Column column, Slice slice) {
        long[] values = new long[slice.size()];
        if (column.equals(Table.SEGMENT)) {
            Arrays.fill(values, segmentId);
        } else {
            int[] rows = slice.rows();
            long first = (column.equals(Table.PLACE) ? RowHash.mix(segmentId) : 0)
                    + (long) number * Chunk.MAX_ROWS
                    + firstNumber;
            Arrays.setAll(values, index -> first + rows[index]);
        }
        return new LongVector(values, null, values.length);
    }
}
