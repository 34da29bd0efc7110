package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Rows in the order of their keys' hashes, so that a range of hashes is a range of rows. The buckets cover only the
 * hashes that occur, and their width is a power of two, so the cuts of different runs coincide.
 *
 * @param shift a row's bucket is its hash's position, shifted right by this
 * @param starts bucket {@code first + n} begins at row {@code starts[n]}
 * @param pageShift likewise for pages, each of which has whole buckets
 */
record HashIndex(List<Integer> keys, int shift, int first, int[] starts, int pageShift) implements RowIndex {
    static final int MOST_BUCKETS = 1 << 16;

    /** @param leastPageRows buckets with fewer rows than this, on average, share a page */
    static Indexed of(List<Batch> batches, List<Integer> keys, int mostBuckets, int leastPageRows) {
        int[] positions =
                new int[Math.toIntExact(batches.stream().mapToLong(Batch::size).sum())];
        int least = Integer.MAX_VALUE;
        int greatest = 0;
        int nearness = Selection.Hashes.ALL.to() / Math.max(Buckets.COUNT, 2 * mostBuckets);
        int rows = 0;
        for (Batch batch : batches) {
            Buckets.positions(batch, keys, positions, rows);
            // Hashes soon reach so near to both ends that the buckets could be no different.
            if (least >= nearness || greatest < Selection.Hashes.ALL.to() - nearness) {
                least = Math.min(least, least(positions, rows, rows + batch.size()));
                greatest = Math.max(greatest, greatest(positions, rows, rows + batch.size()));
            } else {
                least = 0;
                greatest = Selection.Hashes.ALL.to() - 1;
            }
            rows += batch.size();
        }

        int shift = shiftFor(least, greatest, mostBuckets);
        int first = least >> shift;
        int[] starts = new int[(greatest >> shift) - first + 2];
        char[] buckets = new char[rows];
        for (int from = 0; from < rows; from += Batch.USUAL_ROWS) {
            countBuckets(positions, from, Math.min(rows, from + Batch.USUAL_ROWS), shift, first, buckets, starts);
        }

        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        int pageShift = leastPageRows == 0
                ? shift
                : Math.max(shift, shiftFor(least, greatest, Math.max(1, rows / leastPageRows)));
        return new Indexed(
                batches, new RadixPartitioner(buckets, starts), new HashIndex(keys, shift, first, starts, pageShift));
    }

    /** For pages in the order of their hashes, each of which lies within one bucket. */
    static HashIndex ofPages(List<Page.Encoded> pages, List<Integer> keys, int shift) {
        int first = pages.getFirst().hashes().from() >> shift;
        int[] starts = new int[(pages.getLast().hashes().from() >> shift) - first + 2];
        pages.forEach(page -> starts[(page.hashes().from() >> shift) - first + 1] += page.size());
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        return new HashIndex(keys, shift, first, starts, shift);
    }

    // Each long loop has a method of its own, which the compiler takes up at once and finishes quickly.

    private static int least(int[] positions, int from, int to) {
        int least = Integer.MAX_VALUE;
        for (int row = from; row < to; row++) {
            least = Math.min(least, positions[row]);
        }
        return least;
    }

    private static int greatest(int[] positions, int from, int to) {
        int greatest = 0;
        for (int row = from; row < to; row++) {
            greatest = Math.max(greatest, positions[row]);
        }
        return greatest;
    }

    /** Writes each row's bucket, and counts it in the place after the bucket's own. */
    private static void countBuckets(
            int[] positions, int from, int to, int shift, int first, char[] buckets, int[] counts) {
        for (int row = from; row < to; row++) {
            int bucket = (positions[row] >> shift) - first;
            buckets[row] = (char) bucket;
            counts[bucket + 1]++;
        }
    }

    /** The narrowest buckets of which so many reach from the least position to the greatest. */
    static int shiftFor(int least, int greatest, int buckets) {
        int shift = 0;
        while ((greatest >> shift) - (least >> shift) >= buckets) {
            shift++;
        }
        return shift;
    }

    /** A bucket that an end of the range cuts through is filtered. */
    @Override
    public List<Span> find(Selection selection) {
        Selection.Hashes range = (Selection.Hashes) selection;
        int width = 1 << shift;
        int from = rowAt(range.from());
        int to = rowAt(range.to() + width - 1);
        int wholeFrom = rowAt(range.from() + width - 1);
        int wholeTo = Math.max(wholeFrom, rowAt(range.to()));
        UnaryOperator<Batch> filter = rows -> within(rows, range);
        return List.of(
                new Span(from, wholeFrom, filter), new Span(wholeFrom, wholeTo, null), new Span(wholeTo, to, filter));
    }

    @Override
    public int[] boundaries() {
        int last = first + starts.length - 2;
        return IntStream.rangeClosed(first >> pageShift - shift, (last >> pageShift - shift) + 1)
                .map(page -> rowAt(page << pageShift))
                .distinct()
                .toArray();
    }

    @Override
    public Selection.Hashes hashesOf(int fromRow, int toRow) {
        return new Selection.Hashes(first + bucketOf(fromRow) << shift, first + bucketOf(toRow - 1) + 1 << shift);
    }

    private int bucketOf(int row) {
        int low = 0;
        for (int high = starts.length - 1; high - low > 1; ) {
            int middle = low + high >>> 1;
            if (starts[middle] <= row) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public long retainedBytes() {
        return (long) Integer.BYTES * starts.length;
    }

    /** Exact if both ends lie between buckets. */
    int rowsIn(int fromPosition, int toPosition) {
        return rowAt(toPosition) - rowAt(fromPosition);
    }

    /** All hashes can be read in two to the power of this many equal ranges, and no page twice. */
    int grain() {
        return Buckets.POSITION_BITS - pageShift;
    }

    private int rowAt(int position) {
        return starts[Math.clamp((position >> shift) - first, 0, starts.length - 1)];
    }

    private Batch within(Batch rows, Selection.Hashes range) {
        int[] positions = Buckets.positions(rows, keys);
        int[] chosen = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            int position = positions[row];
            chosen[count] = row;
            count += position >= range.from() && position < range.to() ? 1 : 0;
        }
        return rows.gather(chosen, count);
    }
}
