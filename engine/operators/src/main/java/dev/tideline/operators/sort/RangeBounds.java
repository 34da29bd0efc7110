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
        int[] first = Room.NO_INTS;
        int[] last = Room.NO_INTS;

        /** The rows that still equal some bound. */
        int[] open = Room.NO_INTS;

        int openCount;
        SortField next;

        /** Those of the field before the next. */
        Runs runs;

        void reset(int rows) {
            first = Room.ensure(first, rows);
            last = Room.ensure(last, rows);
            open = Room.ensure(open, rows);
            next = SortField.FIRST;
            runs = null;
        }
    }

    /** A dictionary is placed instead of its rows if it is this many times smaller. */
    private static final int LEAST_ROWS_PER_ENTRY = 4;

    private final List<SortKey> keys;
    private final Batch bounds;

    /** Made only for the fields that some row has needed. */
    private final Map<SortField, Runs> runs = new HashMap<>();

    // Kept from batch to batch, since filling new arrays would take as long as the search.
    private final Places ofRows = new Places();
    private final Places ofEntries = new Places();
    private long[] words = Room.NO_LONGS;
    private int[] at = Room.NO_INTS;
    private int[] end = Room.NO_INTS;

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
     * shared out. The result lasts until the next call, and may be longer than the batch.
     *
     * @param lot picks among those ranges. The order of the rows has no say, so a retry agrees.
     */
    public int[] rangesOf(Batch rows, long lot) {
        Places places = place(rows);
        int[] first = places.first;
        for (int row = 0; row < rows.size(); row++) {
            if (first[row] < places.last[row]) {
                first[row] += Math.floorMod(RowHash.mix(lot + first[row]), places.last[row] - first[row] + 1);
            }
        }
        return first;
    }

    /** For bounds that all differ: {@code 2b} for a row just before bound {@code b}, and {@code 2b + 1} for one equal to it. The result lasts as that of {@link #rangesOf} does. */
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
                : anywhere(ofRows, rows.size());
        advanceTo(Integer.MAX_VALUE, places, rows);
        return places;
    }

    private Places anywhere(Places places, int rows) {
        places.reset(rows);
        Arrays.fill(places.first, 0, rows, 0);
        Arrays.fill(places.last, 0, rows, bounds.size());
        for (int row = 0; row < rows; row++) {
            places.open[row] = row;
        }
        places.openCount = bounds.size() == 0 ? 0 : rows;
        return places;
    }

    /** The places by the first key alone. */
    private Places byDictionary(TextVector text, int width) {
        int size = text.dictionary().size();
        Places entries = anywhere(ofEntries, size);
        advanceTo(
                1,
                entries,
                new Batch(size, Collections.nCopies(width, TextVector.oneForEachRow(text.dictionary(), null))));
        Places places = ofRows;
        places.reset(text.size());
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
        words = Room.ensure(words, places.openCount);
        at = Room.ensure(at, places.openCount);
        end = Room.ensure(end, places.openCount);
        while (places.openCount > 0 && places.next.key() < key && places.next.exists(keys)) {
            SortField field = places.next;
            places.runs = runs(field, places.runs);
            if (field.matters(keys, rows) || field.matters(keys, bounds)) {
                field.spell(keys, rows, places.open, 0, places.openCount, words);
                field.blankNulls(keys, rows, places.open, 0, places.openCount, words, 0);
                narrow(places);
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
    private void narrow(Places places) {
        int count = places.openCount;
        int widths = start(places, places.runs.runOfBound, count);
        for (int stride = Integer.highestOneBit(widths); stride > 0; stride >>= 1) {
            advance(at, end, count, stride, places.runs.words, words);
        }
        places.openCount = settle(places, places.runs.words, places.runs.firstBound, count);
    }

    /** Sets out the runs among which each row is to be searched for. Returns a number as long, in bits, as the most of them. */
    private int start(Places places, int[] runOfBound, int count) {
        int widths = 0;
        for (int i = 0; i < count; i++) {
            int row = places.open[i];
            int from = runOfBound[places.first[row]];
            int to = runOfBound[places.last[row]];
            at[i] = from;
            end[i] = to;
            widths |= to - from;
        }
        return widths;
    }

    /** One step of every row's binary search. No row waits for another's load, and the choice compiles to no branch. */
    private static void advance(int[] at, int[] end, int count, int stride, long[] limits, long[] words) {
        for (int i = 0; i < count; i++) {
            int from = at[i];
            int probe = Math.min(from + stride, end[i]);
            at[i] = limits[probe - 1] < words[i] ? probe : from;
        }
    }

    /** Returns how many rows are still open. */
    private int settle(Places places, long[] limits, int[] firstBound, int count) {
        int stillOpen = 0;
        for (int i = 0; i < count; i++) {
            int row = places.open[i];
            int run = at[i];
            long difference = limits[run] ^ words[i];
            int equal = (run - end[i]) >>> 31 & (int) (~(difference | -difference) >>> 63);
            places.first[row] = firstBound[run];
            places.last[row] = firstBound[run + equal];
            places.open[stillOpen] = row;
            stillOpen += equal;
        }
        return stillOpen;
    }
}
