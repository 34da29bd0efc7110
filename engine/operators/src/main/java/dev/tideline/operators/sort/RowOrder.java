package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Orders a batch's rows without comparing rows: it radix-sorts them by one {@linkplain SortWords word}
 * of one key, and then each run of ties by the next word. Runs that begin beyond the wanted rows are
 * left as they are.
 */
public final class RowOrder {
    /** Two arrays of rows and two of words. */
    public static final int BYTES_PER_ROW = 24;

    private static final int INSERTION_SORT_ROWS = 24;
    private static final int MAX_DIGIT_BITS = 11;

    /** Rows that are equal in all earlier keys, and in this key's words before {@code depth}. */
    private record Ties(int from, int to, int key, int depth) {}

    private final Batch batch;
    private final List<SortKey> keys;
    private final int wanted;
    private final int[] rows;
    private final long[] words;
    private final int[] spareRows;
    private final long[] spareWords;
    private final Deque<Ties> unsorted = new ArrayDeque<>();

    /** For each key that has a negative zero, last key first, the rows that do. */
    private final List<boolean[]> negativeZeros = new ArrayList<>();

    private RowOrder(Batch batch, List<SortKey> keys, int wanted) {
        this.batch = batch;
        this.keys = keys;
        this.wanted = wanted;
        rows = Room.sequence(0, batch.size());
        words = new long[batch.size()];
        spareRows = new int[batch.size()];
        spareWords = new long[batch.size()];
        for (SortKey key : keys.reversed()) {
            if (batch.column(key.column()) instanceof DoubleVector doubles) {
                noteNegativeZeros(doubles);
            }
        }
    }

    /**
     * Row numbers, of which the first {@code wanted} are in order. Rows with equal keys keep their order, except that -0
     * comes before 0. So a sort by every column leaves no choice that anyone could see.
     */
    public static int[] of(Batch batch, List<SortKey> keys, int wanted) {
        RowOrder order = new RowOrder(batch, keys, wanted);
        order.sortLater(0, batch.size(), 0, 0);
        while (!order.unsorted.isEmpty()) {
            order.sort(order.unsorted.pop());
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

    private void noteNegativeZeros(DoubleVector doubles) {
        boolean[] flags = null;
        for (int row = 0; row < batch.size(); row++) {
            if (ValueOrder.isNegativeZero(doubles, row)) {
                flags = flags == null ? new boolean[batch.size()] : flags;
                flags[row] = true;
            }
        }
        if (flags != null) {
            negativeZeros.add(flags);
        }
    }

    private void sortLater(int from, int to, int key, int depth) {
        if (to - from < 2 || from >= wanted) {
            return;
        }
        if (key < keys.size()) {
            unsorted.push(new Ties(from, to, key, depth));
        } else {
            for (boolean[] flags : negativeZeros) {
                moveForward(flags, true, from, to);
            }
        }
    }

    private void sort(Ties ties) {
        SortKey key = keys.get(ties.key);
        Vector column = batch.column(key.column());
        int from = ties.from;
        int to = ties.to;
        if (ties.depth == 0 && column.nulls() != null) {
            int boundary = moveForward(column.nulls(), key.nullsFirst(), from, to);
            if (key.nullsFirst()) {
                sortLater(from, boundary, ties.key + 1, 0);
                from = boundary;
            } else {
                sortLater(boundary, to, ties.key + 1, 0);
                to = boundary;
            }
        }
        SortWords.spell(column, key.descending(), ties.depth, rows, from, to, words);
        sortByWord(from, to);
        for (int start = from, end; start < Math.min(to, wanted); start = end) {
            end = start + 1;
            while (end < to && words[end] == words[start]) {
                end++;
            }
            if (end - start > 1) {
                boolean continues = SortWords.continues(column, key.descending(), ties.depth, words[start]);
                sortLater(start, end, continues ? ties.key : ties.key + 1, continues ? ties.depth + 1 : 0);
            }
        }
    }

    /** Puts the rows that have this flag first, and returns where the others begin. */
    private int moveForward(boolean[] flags, boolean flag, int from, int to) {
        int boundary = from;
        int others = 0;
        for (int i = from; i < to; i++) {
            if (flags[rows[i]] == flag) {
                rows[boundary++] = rows[i];
            } else {
                spareRows[others++] = rows[i];
            }
        }
        System.arraycopy(spareRows, 0, rows, boundary, others);
        return boundary;
    }

    /** Deals the rows into buckets by the highest bits in which their words differ, then sorts each bucket. */
    private void sortByWord(int from, int to) {
        if (to - from <= INSERTION_SORT_ROWS) {
            insertionSort(from, to);
            return;
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, words[i]);
            greatest = Math.max(greatest, words[i]);
        }
        if (least == greatest) {
            return;
        }
        int digitBits = Math.min(MAX_DIGIT_BITS, 31 - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(greatest - least) - digitBits);
        int[] ends = deal(from, to, least, shift, (int) ((greatest - least) >>> shift) + 1);
        for (int bucket = 0, start = from; shift > 0 && bucket < ends.length && start < wanted; bucket++) {
            if (ends[bucket] - start > 1) {
                sortByWord(start, ends[bucket]);
            }
            start = ends[bucket];
        }
    }

    /** Returns where each bucket ends. */
    private int[] deal(int from, int to, long least, int shift, int buckets) {
        int[] positions = new int[buckets];
        for (int i = from; i < to; i++) {
            positions[(int) ((words[i] - least) >>> shift)]++;
        }
        for (int bucket = 0, start = from; bucket < buckets; bucket++) {
            int size = positions[bucket];
            positions[bucket] = start;
            start += size;
        }
        for (int i = from; i < to; i++) {
            int position = positions[(int) ((words[i] - least) >>> shift)]++;
            spareWords[position] = words[i];
            spareRows[position] = rows[i];
        }
        System.arraycopy(spareWords, from, words, from, to - from);
        System.arraycopy(spareRows, from, rows, from, to - from);
        return positions;
    }

    private void insertionSort(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int row = rows[i];
            int position = i;
            for (; position > from && words[position - 1] > word; position--) {
                words[position] = words[position - 1];
                rows[position] = rows[position - 1];
            }
            words[position] = word;
            rows[position] = row;
        }
    }
}
