package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.TextVector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.SortKey;
import java.util.Arrays;
import java.util.Collections;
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

    /** Each row comes after the bounds before its first, and equals those from there up to its last, in the fields so far. */
    private static final class Places {
        final int[] first;
        final int[] last;

        /** The rows that still equal some bound. */
        final int[] open;

        int openCount;
        SortField next = SortField.FIRST;

        /** Those of the field before the next. */
        Runs runs;

        Places(int rows) {
            first = new int[rows];
            last = new int[rows];
            open = new int[rows];
        }
    }

    /** A dictionary is placed instead of its rows if it is this many times smaller. */
    private static final int LEAST_ROWS_PER_ENTRY = 4;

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
        Places places = !keys.isEmpty()
                        && rows.column(keys.getFirst().column()) instanceof TextVector text
                        && text.nulls() == null
                        && text.dictionary().size() <= rows.size() / LEAST_ROWS_PER_ENTRY
                ? byDictionary(text, rows.columns().size())
                : anywhere(rows.size());
        advanceTo(Integer.MAX_VALUE, places, rows);
        return places;
    }

    private Places anywhere(int rows) {
        Places places = new Places(rows);
        Arrays.fill(places.last, bounds.size());
        for (int row = 0; row < rows; row++) {
            places.open[row] = row;
        }
        places.openCount = bounds.size() == 0 ? 0 : rows;
        return places;
    }

    /** The places by the first key alone. */
    private Places byDictionary(TextVector text, int width) {
        int size = text.dictionary().size();
        Places entries = anywhere(size);
        advanceTo(
                1,
                entries,
                new Batch(size, Collections.nCopies(width, TextVector.oneForEachRow(text.dictionary(), null))));
        Places places = new Places(text.size());
        int count = 0;
        for (int row = 0; row < text.size(); row++) {
            int first = places.first[row] = entries.first[text.codes()[row]];
            int last = places.last[row] = entries.last[text.codes()[row]];
            places.open[count] = row;
            count += (first - last) >>> 31;
        }
        places.openCount = count;
        places.next = entries.next;
        places.runs = entries.runs;
        return places;
    }

    /** Goes through the fields that come before those of the given key. */
    private void advanceTo(int key, Places places, Batch rows) {
        long[] words = new long[places.openCount];
        while (places.openCount > 0 && places.next.key() < key && places.next.exists(keys)) {
            SortField field = places.next;
            places.runs = runs(field, places.runs);
            if (field.matters(keys, rows) || field.matters(keys, bounds)) {
                field.spell(keys, rows, places.open, 0, places.openCount, words);
                field.blankNulls(keys, rows, places.open, 0, places.openCount, words, 0);
                narrow(places, words);
            }
            places.next = field.next(places.runs.goesOn);
        }
    }

    private Runs runs(SortField field, Runs earlier) {
        return runs.computeIfAbsent(field, _ -> {
            int size = bounds.size();
            int[] all = Room.sequence(0, size);
            long[] words = new long[size + 1];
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

    /** Keeps, for each open row, the bounds that it equals in one more field. */
    private static void narrow(Places places, long[] words) {
        Runs runs = places.runs;
        int[] at = new int[places.openCount];
        int[] end = new int[places.openCount];
        int widths = 0;
        for (int i = 0; i < at.length; i++) {
            at[i] = runs.runOfBound[places.first[places.open[i]]];
            end[i] = runs.runOfBound[places.last[places.open[i]]];
            widths |= end[i] - at[i];
        }
        for (int stride = Integer.highestOneBit(widths); stride > 0; stride >>= 1) {
            advance(at, end, stride, runs.words, words);
        }
        int stillOpen = 0;
        for (int i = 0; i < at.length; i++) {
            int row = places.open[i];
            long difference = runs.words[at[i]] ^ words[i];
            int equal = (at[i] - end[i]) >>> 31 & (int) (~(difference | -difference) >>> 63);
            places.first[row] = runs.firstBound[at[i]];
            places.last[row] = runs.firstBound[at[i] + equal];
            places.open[stillOpen] = row;
            stillOpen += equal;
        }
        places.openCount = stillOpen;
    }

    /** One step of every row's binary search. No row waits for another's load, and the choice compiles to no branch. */
    private static void advance(int[] at, int[] end, int stride, long[] limits, long[] words) {
        for (int i = 0; i < at.length; i++) {
            int from = at[i];
            int probe = Math.min(from + stride, end[i]);
            at[i] = limits[probe - 1] < words[i] ? probe : from;
        }
    }
}
