package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.SortKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorted rows that cut an order into ranges, one more than there are bounds. Rows find their places among them one
 * {@link SortField} at a time, and only those that still equal some bound go on to the next. For one thread.
 */
public final class RangeBounds {
    /**
     * The runs of bounds that are equal in one field and in all before it.
     *
     * @param goesOn whether any bound has another field of the same key
     */
    private record Runs(long[] words, int[] firstBound, int[] runOfBound, boolean goesOn) {}

    /** Each row comes after the bounds before its first, and equals those from there up to its last. */
    private record Places(int[] first, int[] last) {}

    private final List<SortKey> keys;
    private final Batch bounds;

    /** Made only for the fields that some row has needed. */
    private final Map<SortField, Runs> runs = new HashMap<>();

    public RangeBounds(List<SortKey> keys, Batch bounds) {
        this.keys = keys;
        this.bounds = bounds;
    }

    /** The bounds that cut a sample into so many equal parts. */
    public static Batch choose(List<SortKey> keys, Batch sample, int ranges) {
        int[] order = RowOrder.of(sample, keys, sample.size());
        int[] chosen = new int[ranges - 1];
        Arrays.setAll(chosen, bound -> order[(int) ((bound + 1L) * sample.size() / ranges)]);
        return sample.gather(chosen, chosen.length);
    }

    /**
     * A row that equals some bounds may go in any range that they touch, which is how a great many identical rows are
     * shared out.
     *
     * @param lot picks among those ranges. The order of the rows has no say, so a retry agrees.
     */
    public int[] rangesOf(Batch rows, long lot) {
        Places places = place(rows);
        int[] first = places.first;
        for (int row = 0; row < first.length; row++) {
            if (first[row] < places.last[row]) {
                first[row] += Math.floorMod(RowHash.mix(lot + first[row]), places.last[row] - first[row] + 1);
            }
        }
        return first;
    }

    /** For bounds that all differ: {@code 2b} for a row just before bound {@code b}, and {@code 2b + 1} for one equal to it. */
    public int[] slotsOf(Batch rows) {
        Places places = place(rows);
        for (int row = 0; row < rows.size(); row++) {
            places.first[row] += places.last[row];
        }
        return places.first;
    }

    private Places place(Batch rows) {
        Places places = new Places(new int[rows.size()], new int[rows.size()]);
        Arrays.fill(places.last, bounds.size());
        int[] open = Room.sequence(0, rows.size());
        long[] words = new long[rows.size()];
        int count = bounds.size() == 0 ? 0 : rows.size();
        Runs earlier = null;
        for (SortField field = SortField.FIRST; count > 0 && field.exists(keys); ) {
            Runs these = runs(field, earlier);
            if (field.matters(keys, rows) || field.matters(keys, bounds)) {
                field.spell(keys, rows, open, 0, count, words);
                field.blankNulls(keys, rows, open, 0, count, words, 0);
                count = narrow(places, these, open, words, count);
            }
            earlier = these;
            field = field.next(these.goesOn);
        }
        return places;
    }

    private Runs runs(SortField field, Runs earlier) {
        return runs.computeIfAbsent(field, _ -> {
            int size = bounds.size();
            int[] all = Room.sequence(0, size);
            long[] words = new long[size];
            boolean goesOn = field.spell(keys, bounds, all, 0, size, words);
            field.blankNulls(keys, bounds, all, 0, size, words, 0);
            int[] firstBound = new int[size + 1];
            int[] runOfBound = new int[size + 1];
            int count = 0;
            for (int bound = 0; bound < size; bound++) {
                if (bound == 0
                        || words[bound] != words[count - 1]
                        || earlier != null && earlier.runOfBound[bound] != earlier.runOfBound[bound - 1]) {
                    words[count] = words[bound];
                    firstBound[count++] = bound;
                }
                runOfBound[bound] = count - 1;
            }
            firstBound[count] = size;
            runOfBound[size] = count;
            return new Runs(words, firstBound, runOfBound, goesOn);
        });
    }

    /** Keeps, for each open row, the bounds that it equals in one more field. Returns how many rows still have some. */
    private static int narrow(Places places, Runs runs, int[] open, long[] words, int count) {
        int[] at = new int[count];
        int[] end = new int[count];
        int widest = 0;
        for (int i = 0; i < count; i++) {
            at[i] = runs.runOfBound[places.first[open[i]]];
            end[i] = runs.runOfBound[places.last[open[i]]];
            widest = Math.max(widest, end[i] - at[i]);
        }
        for (int stride = Integer.highestOneBit(widest); stride > 0; stride >>= 1) {
            advance(at, end, stride, runs.words, words);
        }
        int stillOpen = 0;
        for (int i = 0; i < count; i++) {
            int row = open[i];
            int equal = at[i] < end[i] && runs.words[at[i]] == words[i] ? 1 : 0;
            places.first[row] = runs.firstBound[at[i]];
            places.last[row] = runs.firstBound[at[i] + equal];
            open[stillOpen] = row;
            stillOpen += equal;
        }
        return stillOpen;
    }

    /** One step of every row's binary search. It has no branch to guess wrong, and no row waits for another's load. */
    private static void advance(int[] at, int[] end, int stride, long[] limits, long[] words) {
        for (int i = 0; i < at.length; i++) {
            int probe = Math.min(at[i] + stride, end[i]);
            at[i] += probe - at[i] & allOnesIfLess(limits[probe - 1], words[i]);
        }
    }

    /** The sign of the difference, put right if that overflowed. */
    private static int allOnesIfLess(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ (left ^ right) & (difference ^ left)) >> 63);
    }
}
