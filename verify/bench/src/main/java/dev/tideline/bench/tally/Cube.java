package dev.tideline.bench.tally;

import java.util.Arrays;

/**
 * A total or a maximum for each group, at each level of the column that a query's parameter is compared with. So one pass over the rows serves
 * every value of the parameter.
 */
final class Cube {
    /** No row has been added. */
    static final long EMPTY = Long.MIN_VALUE;

    /** In a cube of maxima: all rows so far were NULL. */
    static final long NULL = EMPTY + 1;

    private final int levels;
    private final long[] cells;
    private final boolean sums;

    private Cube(int groups, int levels, boolean sums) {
        this.levels = levels;
        this.sums = sums;
        cells = new long[groups * levels];
        Arrays.fill(cells, EMPTY);
    }

    static Cube ofSums(int groups, int levels) {
        return new Cube(groups, levels, true);
    }

    static Cube ofMaxima(int groups, int levels) {
        return new Cube(groups, levels, false);
    }

    /** The last level takes all higher ones too. */
    void add(long group, long level, long value) {
        int cell = (int) (group * levels + Math.min(level, levels - 1));
        cells[cell] = merge(cells[cell], value);
    }

    int groups() {
        return cells.length / levels;
    }

    long all(int group) {
        return between(group, 0, levels);
    }

    long at(int group, int level) {
        return between(group, level, level + 1);
    }

    long below(int group, int level) {
        return between(group, 0, level);
    }

    long above(int group, int level) {
        return between(group, level + 1, levels);
    }

    private long between(int group, int from, int to) {
        if (from >= levels || to > levels) {
            throw new IllegalArgumentException("This parameter needs more than " + levels + " levels.");
        }
        long result = EMPTY;
        for (int level = from; level < to; level++) {
            result = merge(result, cells[group * levels + level]);
        }
        return result;
    }

    private long merge(long left, long right) {
        return sums && left != EMPTY && right != EMPTY ? Math.addExact(left, right) : Math.max(left, right);
    }
}
