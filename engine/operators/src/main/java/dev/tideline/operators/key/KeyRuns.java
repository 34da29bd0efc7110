package dev.tideline.operators.key;

import dev.tideline.columns.LongVector;
import dev.tideline.operators.state.Room;
import java.util.Arrays;

/** A batch's runs of equal keys, as when rows come in the key's order. Only the first of each needs looking up. */
final class KeyRuns {
    /** Finding a run's end is far quicker than a lookup for each row, but slow to start. */
    private static final int LEAST_AVERAGE_LENGTH = 32;

    /** The first row of each run, or any of its rows if they are short. */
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

            starts = Room.ensure(starts, size + 1);

            starts[size] = row;
            int last = Arrays.mismatch(values, row, count - 1, values, row + 1, count);
            row = last < 0 ? count : row + last + 1;
        }
        return true;
    }

    /** For runs of a few rows, which save only lookups that are dear. Returns false unless the first rows mostly repeat. */
    boolean findShort(LongVector[] words, int count) {
        if (count < LEAST_AVERAGE_LENGTH) {
            return false;
        }
        int[] runOfRow = this.runOfRow = Room.ensure(this.runOfRow, count);
        starts = Room.ensure(starts, count);
        if (!markChanges(words, LEAST_AVERAGE_LENGTH, runOfRow)
                || numberRuns(LEAST_AVERAGE_LENGTH) > LEAST_AVERAGE_LENGTH / 2) {
            return false;
        }
        markChanges(words, count, runOfRow);
        size = numberRuns(count);
        areShort = true;
        return true;
    }

    /** One for each row that differs from the row before. False if there may be NULLs. */
    private static boolean markChanges(LongVector[] words, int count, int[] changes) {
        Arrays.fill(changes, 0, count, 0);
        for (LongVector word : words) {
            if (word.nulls() != null) {
                return false;
            }
            long[] values = word.values();
            for (int row = 1; row < count; row++) {
                long difference = values[row] ^ values[row - 1];
                changes[row] |= (int) ((difference | -difference) >>> 63);
            }
        }
        return true;
    }

    /** Turns the marks into numbers of runs, and notes a row of each. Returns how many there are. */
    private int numberRuns(int count) {
        int[] runOfRow = this.runOfRow;
        int[] rowOfRun = starts;
        int run = 0;
        for (int row = 0; row < count; row++) {
            run += runOfRow[row];
            runOfRow[row] = run;
            rowOfRun[run] = row;
        }
        return run + 1;
    }

    /** One for each run. */
    LongVector[] keys(LongVector[] words) {
        LongVector[] keys = new LongVector[words.length];
        for (int word = 0; word < words.length; word++) {
            keys[word] = words[word].gather(starts, size);
        }
        return keys;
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
