package dev.tideline.columns.piles;

import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A column's values until they are dealt. Longs go into the same array again and again, which so stays in the processor's cache. */
final class GatheredColumn {
    private final List<Vector> others = new ArrayList<>();
    private long[] longs = new long[0];
    private boolean[] nulls;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;

    /** Keeps none of the vector's arrays. */
    void add(Vector vector, int at) {
        int count = vector.size();
        if (!(vector instanceof LongVector(long[] values, var _, var _))) {
            others.add(Batches.slice(vector, 0, count));
            return;
        }
        if (longs.length < at + count) {
            longs = Arrays.copyOf(longs, Math.max(at + count, 2 * longs.length));
        }
        System.arraycopy(values, 0, longs, at, count);
        noteBounds(values, count);
        if (nulls != null || vector.nulls() != null) {
            nulls = nulls == null ? new boolean[longs.length] : nulls;
            nulls = nulls.length < longs.length ? Arrays.copyOf(nulls, longs.length) : nulls;
        }
        if (vector.nulls() != null) {
            System.arraycopy(vector.nulls(), 0, nulls, at, count);
        }
    }

    /** Starts again with no values. */
    DealtColumn deal(RadixPartitioner partitioner) {
        List<Vector> parts =
                others.isEmpty() ? List.of(new LongVector(longs, nulls, partitioner.piles().length)) : others;
        DealtColumn dealt = others.isEmpty() && greatest - least >>> Integer.SIZE - 1 == 0
                ? new DealtColumn.Narrow(least, offsets(partitioner), partitioner.nulls(parts))
                : new DealtColumn.Plain(partitioner.column(parts));
        others.clear();
        nulls = null;
        least = Long.MAX_VALUE;
        greatest = Long.MIN_VALUE;
        return dealt;
    }

    private void noteBounds(long[] values, int count) {
        long low = least;
        long high = greatest;
        for (int row = 0; row < count; row++) {
            low = Math.min(low, values[row]);
            high = Math.max(high, values[row]);
        }
        least = low;
        greatest = high;
    }

    private int[] offsets(RadixPartitioner partitioner) {
        char[] piles = partitioner.piles();
        int[] next = partitioner.starts().clone();
        int[] dealt = new int[piles.length];
        long[] values = longs;
        long base = least;
        for (int row = 0; row < piles.length; row++) {
            dealt[next[piles[row]]++] = (int) (values[row] - base);
        }
        return dealt;
    }
}
