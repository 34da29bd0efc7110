package dev.tideline.algebra.state;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import java.util.Arrays;
import java.util.List;

/**
 * What {@link Products} sums, for rows of small whole numbers, as counts and scores are. Each sum is one word, so a group takes
 * less than a cache line. The sums are moved on before they could overflow.
 */
final class SmallProducts {
    /** Values are from minus two to this power, and below two to it. */
    private static final int VALUE_BITS = 20;

    private static final int MOST_ROWS = 1 << 20;

    // A group's words.
    private static final int ROWS = 0;
    private static final int X = 1;
    private static final int Y = 2;
    private static final int XY = 3;
    private static final int XX = 4;
    private static final int YY = 5;
    private static final int WIDTH = 6;

    /** Added to a small whole number, it leaves that in the lowest bits. */
    private static final double SHIFTER = 0x1.8p52;

    /** A total is handed on in units of two to this power, which a {@link DoubleSum}'s window takes directly. */
    private static final int TOTAL_EXPONENT = -34;

    private final List<DoubleSum> totals;
    private final List<Bands> sums;
    private long[] words = {};
    private int rows;

    SmallProducts(List<DoubleSum> totals, List<Bands> sums) {
        this.totals = totals;
        this.sums = sums;
    }

    /** False, with nothing added, unless all the values are small whole numbers. Both vectors are NULL in the same rows. */
    boolean tryAdd(int[] groups, int count, int groupCount, DoubleVector x, DoubleVector y) {
        if (count == 0 || count > MOST_ROWS || !beginsWhole(x) || !beginsWhole(y)) {
            return false;
        }
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] xs = scratchpad.longs(count);
            long[] ys = totals.size() == 1 ? xs : scratchpad.longs(count);
            if (!toWhole(x.values(), count, xs) || (totals.size() > 1 && !toWhole(y.values(), count, ys))) {
                return false;
            }
            if (rows > MOST_ROWS - count) {
                int[] all = new int[groupCount];
                Arrays.setAll(all, group -> group);
                settle(all, groupCount);
                rows = 0;
            }
            if (words.length < (long) groupCount * WIDTH) {
                words = Arrays.copyOf(words, Math.max(Math.multiplyExact(groupCount, WIDTH), 2 * words.length));
            }
            boolean[] nulls = x.nulls();
            for (int row = 0; nulls != null && row < count; row++) {
                long kept = (nulls[row] ? 1L : 0L) - 1;
                xs[row] &= kept;
                ys[row] &= kept;
                words[groups[row] * WIDTH + ROWS] += ~kept;
            }
            add(groups, count, xs, ys);
            rows += count;
            return true;
        }
    }

    /** Moves all that it has of these groups to the totals and the sums. */
    void settle(int[] groups, int count) {
        if (words.length == 0) {
            return;
        }
        long[] counts = take(groups, count, ROWS);
        for (int which = 0; which < totals.size(); which++) {
            long[] upper = take(groups, count, X + which);
            Arrays.setAll(upper, i -> upper[i] << (-TOTAL_EXPONENT - Integer.SIZE));
            totals.get(which).addMultiples(groups, counts, new long[count], upper, TOTAL_EXPONENT);
        }
        for (int which = 0; which < sums.size(); which++) {
            long[] values = take(groups, count, XY + which);
            boolean[] areZero = new boolean[count];
            for (int i = 0; i < count; i++) {
                areZero[i] = values[i] == 0;
            }
            sums.get(which).add(groups, new LongVector(values, areZero, count), new long[count]);
        }
    }

    long retainedBytes() {
        return (long) Long.BYTES * words.length;
    }

    private static boolean beginsWhole(DoubleVector column) {
        return Math.rint(column.values()[0]) == column.values()[0];
    }

    /** It only adds, so it runs in vectors on any processor. */
    private static boolean toWhole(double[] values, int count, long[] whole) {
        long shifter = Double.doubleToRawLongBits(SHIFTER);
        long errors = 0;
        for (int row = 0; row < count; row++) {
            double shifted = values[row] + SHIFTER;
            long number = Double.doubleToRawLongBits(shifted) - shifter;
            whole[row] = number;
            errors |= (Double.doubleToRawLongBits(shifted - SHIFTER - values[row]) << 1)
                    | ((number + (1L << VALUE_BITS)) >>> (VALUE_BITS + 1));
        }
        return errors == 0;
    }

    /** Words that nobody takes may wrap. */
    private void add(int[] groups, int count, long[] xs, long[] ys) {
        long[] table = words;
        for (int row = 0; row < count; row++) {
            int at = groups[row] * WIDTH;
            long x = xs[row];
            long y = ys[row];
            table[at + YY] += y * y;
            table[at + ROWS]++;
            table[at + X] += x;
            table[at + Y] += y;
            table[at + XY] += x * y;
            table[at + XX] += x * x;
        }
    }

    private long[] take(int[] groups, int count, int word) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            if ((long) groups[i] * WIDTH < words.length) {
                values[i] = words[groups[i] * WIDTH + word];
                words[groups[i] * WIDTH + word] = 0;
            }
        }
        return values;
    }
}
