package dev.tideline.storage.trail;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A mask names a row by its position in its file, and a note by its number in the order of arrival. They differ in a tiled file. */
public enum Renumbering {
    TO_NUMBERS,
    TO_POSITIONS;

    /** A tiled file's column of numbers, from its first row on. */
    interface Numbers {
        void forEach(Consumer<Batch> out);

        static Numbers of(SegmentReader file) {
            return out -> {
                for (int stripe = 0; stripe < file.stripes(); stripe++) {
                    file.readColumn(stripe, file.columns()).forEach(out);
                }
            };
        }
    }

    /** At eight bytes each. More take several passes over the file. */
    private static final int ROWS_PER_PASS = 1 << 20;

    /** The same rows by their other names, set for set. No row may be in two sets. */
    List<RowSet> apply(Numbers file, List<RowSet> sets) {
        List<RowSet> renamed = new ArrayList<>(Collections.nCopies(sets.size(), RowSet.EMPTY));
        int left = sets.stream().mapToInt(RowSet::count).sum();
        long[] pass = new long[Math.min(left, ROWS_PER_PASS)];
        int filled = 0;
        for (int set = 0; set < sets.size(); set++) {
            for (var rows = sets.get(set).stream().iterator(); rows.hasNext(); ) {
                pass[filled++] = pair(rows.nextInt(), set);
                left--;
                if (left == 0 || filled == pass.length) {
                    addTo(renamed, rename(file, pass, filled));
                    filled = 0;
                }
            }
        }
        return renamed;
    }

    /** Turns pairs of a row and its set into sorted pairs of that set and the row's other name. */
    private long[] rename(Numbers file, long[] rowsAndSets, int count) {
        Arrays.sort(rowsAndSets, 0, count);
        BitSet wanted = new BitSet();
        Arrays.stream(rowsAndSets, 0, count).forEach(pair -> wanted.set(first(pair)));
        long[] setsAndRows = new long[count];
        int[] passed = {0};
        file.forEach(batch -> {
            long[] numbers = ((LongVector) batch.column(0)).values();
            for (int row = 0, position = passed[0]; row < batch.size(); row++, position++) {
                int given = this == TO_NUMBERS ? position : (int) numbers[row];
                if (wanted.get(given)) {
                    int place = -Arrays.binarySearch(rowsAndSets, 0, count, pair(given, Integer.MAX_VALUE)) - 2;
                    setsAndRows[place] =
                            pair((int) rowsAndSets[place], this == TO_NUMBERS ? (int) numbers[row] : position);
                }
            }
            passed[0] += batch.size();
        });
        Arrays.sort(setsAndRows);
        return setsAndRows;
    }

    private static void addTo(List<RowSet> sets, long[] setsAndRows) {
        for (int from = 0, to = 0; from < setsAndRows.length; from = to) {
            int set = first(setsAndRows[from]);
            while (to < setsAndRows.length && first(setsAndRows[to]) == set) {
                to++;
            }
            RowSet rows = RowSet.of(Arrays.stream(setsAndRows, from, to).mapToInt(pair -> (int) pair));
            sets.set(set, sets.get(set).plus(rows));
        }
    }

    private static long pair(int first, int second) {
        return ((long) first << Integer.SIZE) | second;
    }

    private static int first(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
