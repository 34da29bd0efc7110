package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * One of the series of longs that decide a row's place in an order. Each key gives a flag for NULL, and then its
 * {@linkplain SortWords words}. After the last, the keys come round again, each with a flag that puts -0 before 0.
 *
 * @param depth which of the key's words, or {@link #FLAG}
 */
record SortField(int key, int depth) {
    private static final int FLAG = -1;

    static final SortField FIRST = new SortField(0, FLAG);

    boolean exists(List<SortKey> keys) {
        return key < 2 * keys.size();
    }

    /** @param goesOn as {@link #spell} returned it */
    SortField next(boolean goesOn) {
        return goesOn ? new SortField(key, depth + 1) : new SortField(key + 1, FLAG);
    }

    /** False for a flag that none of the batch's rows can have. */
    boolean matters(List<SortKey> keys, Batch batch) {
        Vector column = column(keys, batch);
        return key < keys.size() ? depth != FLAG || column.nulls() != null : column instanceof DoubleVector;
    }

    /** This field, or else the first after it that {@link #matters}. */
    SortField firstThatMatters(List<SortKey> keys, Batch batch) {
        SortField field = this;
        while (field.exists(keys) && !field.matters(keys, batch)) {
            field = field.next(field.key < keys.size());
        }
        return field;
    }

    /**
     * Writes the field for each of the given rows. A NULL's words are arbitrary, until {@link #blankNulls}.
     *
     * @return whether any of the rows has another field of this key
     */
    boolean spell(List<SortKey> keys, Batch batch, int[] rows, int from, int to, long[] words) {
        Vector column = column(keys, batch);
        if (depth != FLAG) {
            return SortWords.spell(column, keys.get(key).descending(), depth, rows, from, to, words);
        }
        if (key < keys.size()) {
            spellNulls(column.nulls(), keys.get(key).nullsFirst(), rows, from, to, words);
        } else {
            spellNegativeZeros(column, rows, from, to, words);
        }
        return key < keys.size();
    }

    /** Gives all NULLs the same word. */
    void blankNulls(List<SortKey> keys, Batch batch, int[] rows, int from, int to, long[] words, long blank) {
        boolean[] nulls = column(keys, batch).nulls();
        if (depth != FLAG && nulls != null) {
            for (int i = from; i < to; i++) {
                words[i] = nulls[rows[i]] ? blank : words[i];
            }
        }
    }

    Vector column(List<SortKey> keys, Batch batch) {
        return batch.column(
                keys.get(key < keys.size() ? key : key - keys.size()).column());
    }

    private static void spellNulls(boolean[] nulls, boolean nullsFirst, int[] rows, int from, int to, long[] words) {
        long ofNull = nullsFirst ? -1 : 1;
        Arrays.fill(words, from, to, 0);
        for (int i = from; nulls != null && i < to; i++) {
            words[i] = nulls[rows[i]] ? ofNull : 0;
        }
    }

    private static void spellNegativeZeros(Vector column, int[] rows, int from, int to, long[] words) {
        for (int i = from; i < to; i++) {
            words[i] = column instanceof DoubleVector doubles && ValueOrder.isNegativeZero(doubles, rows[i]) ? -1 : 0;
        }
    }
}
