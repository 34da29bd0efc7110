package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.operators.state.Room;
import java.util.ArrayList;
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
        int rows = Math.toIntExact(batches.stream().mapToLong(Batch::size).sum());
        int last = Selection.Hashes.ALL.to() - 1;
        int nearness = last / Math.max(Buckets.COUNT, 2 * mostBuckets);
        int least = Integer.MAX_VALUE;
        int greatest = 0;
        // Hashes soon reach so near to both ends that the buckets could be no different. Later positions are not kept.
        List<int[]> firstPositions = new ArrayList<>();
        while (firstPositions.size() < batches.size() && (least > 0 || greatest < last)) {
            int[] positions = Buckets.positions(batches.get(firstPositions.size()), keys);
            firstPositions.add(positions);
            least = Math.min(least, least(positions));
            greatest = Math.max(greatest, greatest(positions));
            if (least < nearness && greatest > last - nearness) {
                least = 0;
                greatest = last;
            }
        }

        int shift = shiftFor(least, greatest, mostBuckets);
        int first = least >> shift;
        int[] starts = new int[(greatest >> shift) - first + 2];
        char[] buckets = new char[rows];
        int[] room = new int[0];
        for (int number = 0, at = 0;
                number < batches.size();
                at += batches.get(number++).size()) {
            Batch batch = batches.get(number);
            if (number < firstPositions.size()) {
                room = firstPositions.get(number);
            } else {
                room = Room.ensure(room, batch.size());
                Buckets.positions(batch, keys, room, 0);
            }
            countBuckets(room, batch.size(), shift, first, buckets, at, starts);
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

    private static int least(int[] positions) {
        int least = Integer.MAX_VALUE;
        for (int position : positions) {
            least = Math.min(least, position);
        }
        return least;
    }

    private static int greatest(int[] positions) {
        int greatest = 0;
        for (int position : positions) {
            greatest = Math.max(greatest, position);
        }
        return greatest;
    }

    /** Writes each row's bucket, and counts it in the place after the bucket's own. */
    private static void countBuckets(
            int[] positions, int count, int shift, int first, char[] buckets, int at, int[] counts) {
        for (int row = 0; row < count; row++) {
            int bucket = (positions[row] >> shift) - first;
            buckets[at + row] = (char) bucket;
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
