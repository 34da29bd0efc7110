package dev.tideline.operators.key;

import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;

/** Without keys, all rows are in one group. */
final class NoKeys implements GroupHashTable {
    private int size;

    @Override
    public int size() {
        return size;
    }

    @Override
    public void insert(List<Vector> keys, int count, int[] groups) {
        Arrays.fill(groups, 0, count, 0);
        if (count > 0) {
            size = 1;
        }
    }

    @Override
    public Finder finder() {
        return (_, count, groups) -> Arrays.fill(groups, 0, count, size == 0 ? ABSENT : 0);
    }

    @Override
    public Vector key(int column, int[] groups, int count) {
        throw new IndexOutOfBoundsException(column);
    }

    @Override
    public int columns() {
        return 0;
    }

    @Override
    public long retainedBytes() {
        return 0;
    }
}
