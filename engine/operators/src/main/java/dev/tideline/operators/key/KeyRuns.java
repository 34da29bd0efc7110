package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import dev.tideline.operators.state.Room;
import java.util.Arrays;

/** A batch's runs of equal keys, as when rows come in the key's order. Only the first of each needs looking up. */
final class KeyRuns {
    /** Finding a run's end is far quicker than a lookup for each row, but slow to start. */
    private static final int LEAST_AVERAGE_LENGTH = 32;

    private long[] keys = Room.NO_LONGS;
    private int[] starts = Room.NO_INTS;
    private int size;

    /** For each row its run, if they are short. Otherwise {@link #starts} tells. */
    private int[] runOfRow = Room.NO_INTS;

    private boolean areShort;

    /** Returns false, and almost at once, if the runs are too short to be worth it. */
    boolean find(LongVector column, int count) {
        long[] values = column.values();
        if (column.nulls() != null || count < LEAST_AVERAGE_LENGTH) {
            return false;
        }
        size = 0;
        areShort = false;
        for (int row = 0; row < count; size++) {
            if (size > 2 + row / LEAST_AVERAGE_LENGTH) {
                return false;
            }
            keys = Room.ensure(keys, size + 1);
            starts = Room.ensure(starts, size + 1);
            keys[size] = values[row];
            starts[size] = row;
            int last = Arrays.mismatch(values, row, count - 1, values, row + 1, count);
            row = last < 0 ? count : row + last + 1;
        }
        return true;
    }

    /** For runs of a few rows, which save only lookups that are dear. Returns false unless the first rows mostly repeat. */
    boolean findShort(LongVector column, int count) {
        long[] values = column.values();
        if (column.nulls() != null || count < LEAST_AVERAGE_LENGTH) {
            return false;
        }
        int repeats = 0;
        for (int row = 1; row < LEAST_AVERAGE_LENGTH; row++) {
            repeats += values[row] == values[row - 1] ? 1 : 0;
        }
        if (repeats < LEAST_AVERAGE_LENGTH / 2) {
            return false;
        }
        long[] keys = this.keys = Room.ensure(this.keys, count);
        int[] runOfRow = this.runOfRow = Room.ensure(this.runOfRow, count);
        int run = 0;
        keys[0] = values[0];
        runOfRow[0] = 0;
        for (int row = 1; row < count; row++) {
            long difference = values[row] ^ values[row - 1];
            run += (int) ((difference | -difference) >>> 63);
            keys[run] = values[row];
            runOfRow[row] = run;
        }
        size = run + 1;
        areShort = true;
        return true;
    }

    /** One for each run. */
    LongVector keys() {
        return new LongVector(keys, null, size);
    }

    /** Turns a group for each run into a group for each row. Going backwards, it overwrites none that it still needs. */
    void spread(int[] groups, int count) {
        if (areShort) {
            for (int row = count - 1; row >= 0; row--) {
                groups[row] = groups[runOfRow[row]];
            }
            return;
        }
        for (int run = size - 1, end = count; run >= 0; end = starts[run--]) {
            Arrays.fill(groups, starts[run], end, groups[run]);
        }
    }
}
