package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.SortKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Orders a batch's rows without comparing rows. A {@link SortField} needs only as many bits as its values span, so
 * several are packed into one long, above the row's number, and those longs are radix-sorted. Only rows that tie are
 * sorted again, by the fields that did not fit.
 */
public final class RowOrder {
    /** The row's number, and two words. */
    public static final int BYTES_PER_ROW = 20;

    /**
     * A further field is not always worth reading: tied rows lie all over the batch, and under a limit most rows are not
     * wanted. Then so many more bits than it takes to number the rows will do.
     */
    private static final int SPARE_BITS = 3;

    /** Rows that are sorted by all fields before this one. Their ties from {@code next} on are still to be settled. */
    private static final class Stretch {
        final int to;
        final SortField field;
        int next;

        Stretch(int from, int to, SortField field) {
            this.next = from;
            this.to = to;
            this.field = field;
        }
    }

    private final Batch batch;
    private final List<SortKey> keys;
    private final int wanted;
    private final int rowBits;
    private final int[] rows;
    private final long[] packed;
    private final long[] words;
    private final RadixSort radixSort;
    private final Deque<Stretch> unsettled = new ArrayDeque<>();

    private RowOrder(Batch batch, List<SortKey> keys, int wanted) {
        this.batch = batch;
        this.keys = keys;
        this.wanted = wanted;
        rowBits = bitsFor(batch.size());
        rows = Room.sequence(0, batch.size());
        packed = new long[batch.size()];
        words = new long[batch.size()];
        radixSort = new RadixSort(packed, words, wanted);
    }

    /**
     * Row numbers, of which the first {@code wanted} are in order. Rows with equal keys keep their order, except that -0
     * comes before 0. So a sort by every column leaves no choice that anyone could see.
     */
    public static int[] of(Batch batch, List<SortKey> keys, int wanted) {
        RowOrder order = new RowOrder(batch, keys, wanted);
        if (batch.size() > 1) {
            order.sort(0, batch.size(), SortField.FIRST.firstThatMatters(keys, batch));
        }
        while (!order.unsettled.isEmpty()) {
            order.settleNextTie(order.unsettled.peek());
        }
        return order.rows;
    }

    /** For each row, a number that never falls as rows come later in the order. */
    public static long[] leadingWords(Batch batch, List<SortKey> keys) {
        long[] words = new long[batch.size()];
        if (keys.isEmpty()) {
            return words;
        }
        SortKey key = keys.getFirst();
        Vector column = batch.column(key.column());
        SortWords.spell(column, key.descending(), 0, Room.sequence(0, batch.size()), 0, batch.size(), words);
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < batch.size(); row++) {
            if (nulls[row]) {
                words[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
        }
        return words;
    }

    private void settleNextTie(Stretch stretch) {
        int limit = Math.min(stretch.to - 1, wanted);
        int from = stretch.next;
        while (from < limit && !ties(from, from + 1)) {
            from++;
        }
        if (from >= limit) {
            unsettled.pop();
            return;
        }
        int to = from + 2;
        while (to < stretch.to && ties(from, to)) {
            to++;
        }
        stretch.next = to;
        sort(from, to, stretch.field);
    }

    private boolean ties(int one, int other) {
        return (packed[one] ^ packed[other]) >>> rowBits == 0;
    }

    /** Sorts rows that are equal in all earlier fields by as many more as fit. */
    private void sort(int from, int to, SortField first) {
        if (to - from > Batch.USUAL_ROWS) {
            Cancellation.check();
        }
        startWithRowNumbers(from, to);
        SortField rest = pack(from, to, first);
        radixSort.sort(from, to);
        takeRowNumbers(from, to);
        if (rest.exists(keys)) {
            unsettled.push(new Stretch(from, to, rest));
        }
    }

    /** Returns the first field that is not packed whole. */
    private SortField pack(int from, int to, SortField first) {
        int allRoom = Long.SIZE - 1 - rowBits;
        int enough = to - from == batch.size() && wanted >= to / 2
                ? allRoom
                : Math.min(allRoom, bitsFor(to - from) + SPARE_BITS);
        int room = allRoom;
        SortField field = first;
        while (allRoom - room < enough && field.exists(keys)) {
            boolean goesOn = field.spell(keys, batch, rows, from, to, words);
            // A real value's word does not widen the field.
            long blank = words[firstValue(field.column(keys, batch), from, to)];
            field.blankNulls(keys, batch, rows, from, to, words, blank);
            room -= append(from, to, room);
            field = room < 0 ? field : field.next(goesOn).firstThatMatters(keys, batch);
        }
        return field;
    }

    private static int bitsFor(int count) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(count);
    }

    private int firstValue(Vector column, int from, int to) {
        boolean[] nulls = column.nulls();
        int at = from;
        while (nulls != null && at < to - 1 && nulls[rows[at]]) {
            at++;
        }
        return at;
    }

    private void startWithRowNumbers(int from, int to) {
        for (int i = from; i < to; i++) {
            packed[i] = rows[i];
        }
    }

    private void takeRowNumbers(int from, int to) {
        long rowMask = (1L << rowBits) - 1;
        for (int i = from; i < to; i++) {
            rows[i] = (int) (packed[i] & rowMask);
        }
    }

    /** Puts as many of the words' highest bits as there is room for beneath those packed so far. Returns how many they need. */
    private int append(int from, int to, int room) {
        long differences = RadixSort.differences(words, from, to);
        if (differences == 0) {
            return 0;
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, words[i]);
            greatest = Math.max(greatest, words[i]);
        }
        int sharedLowBits = Long.numberOfTrailingZeros(differences);
        int bits = Long.SIZE - Long.numberOfLeadingZeros(greatest - least) - sharedLowBits;
        int dropped = sharedLowBits + Math.max(0, bits - room);
        int place = rowBits + Math.max(0, room - bits);
        for (int i = from; i < to; i++) {
            packed[i] |= (words[i] - least) >>> dropped << place;
        }
        return bits;
    }
}
