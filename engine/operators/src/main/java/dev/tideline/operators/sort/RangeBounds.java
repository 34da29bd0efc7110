package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * Sorted rows that cut an order into ranges, one more than there are bounds. A row that equals some bounds may go in any
 * range that they touch, which is how a great many identical rows are shared out.
 */
public record RangeBounds(List<SortKey> keys, Batch bounds) {
    /** Whether a bound comes before a row, with it, or after it. */
    private interface Side {
        int of(int bound, int row);
    }

    /** The bounds that cut a sample into so many equal parts. */
    public static RangeBounds of(List<SortKey> keys, Batch sample, int ranges) {
        int[] order = RowOrder.of(sample, keys, sample.size());
        int[] chosen = new int[ranges - 1];
        Arrays.setAll(chosen, bound -> order[(int) ((bound + 1L) * sample.size() / ranges)]);
        return new RangeBounds(keys, sample.gather(chosen, chosen.length));
    }

    /** @param lot picks among the ranges that suit a row. The order of the rows has no say, so a retry agrees. */
    public int[] rangesOf(Batch rows, long lot) {
        int[] first = new int[rows.size()];
        int[] last = new int[rows.size()];
        Arrays.fill(last, bounds.size());
        keys.forEach(key -> narrow(first, last, side(key, bounds.column(key.column()), rows.column(key.column()))));
        for (SortKey key : keys) {
            if (rows.column(key.column()) instanceof DoubleVector values) {
                DoubleVector limits = (DoubleVector) bounds.column(key.column());
                narrow(
                        first,
                        last,
                        (bound, row) -> Boolean.compare(
                                ValueOrder.isNegativeZero(values, row), ValueOrder.isNegativeZero(limits, bound)));
            }
        }
        for (int row = 0; row < first.length; row++) {
            if (first[row] < last[row]) {
                first[row] += Math.floorMod(RowHash.mix(lot + first[row]), last[row] - first[row] + 1);
            }
        }
        return first;
    }

    private static Side side(SortKey key, Vector limits, Vector values) {
        if (limits instanceof LongVector left
                && values instanceof LongVector right
                && left.nulls() == null
                && right.nulls() == null) {
            long flip = key.descending() ? -1 : 0;
            return (bound, row) -> Long.compare(left.values()[bound] ^ flip, right.values()[row] ^ flip);
        }
        return (bound, row) -> ValueOrder.compare(key, limits, bound, values, row);
    }

    /** Each row equals the bounds from its first up to its last in the keys so far. Keeps those that it equals in one more. */
    private static void narrow(int[] first, int[] last, Side side) {
        for (int row = 0; row < first.length; row++) {
            int from = first[row];
            int to = last[row];
            if (from == to) {
                continue;
            }
            from = search(side, row, from, to, 0);
            if (from == to || side.of(from, row) > 0) {
                to = from;
            } else if (side.of(to - 1, row) > 0) {
                to = search(side, row, from + 1, to, 1);
            }
            first[row] = from;
            last[row] = to;
        }
    }

    /** The first bound whose side of the row is at least the given one. */
    private static int search(Side side, int row, int from, int to, int least) {
        while (from < to) {
            int middle = from + to >>> 1;
            if (side.of(middle, row) < least) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }
}
