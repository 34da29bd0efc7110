package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a piece's rows by their hashes. A piece that is made again has the same rows in another order, so "the first
 * thousand rows" means nothing to it, while "the first three instalments" does.
 *
 * @param count a power of two
 * @param given how many have left, whole
 */
record Instalments(int count, int given) {
    private static final int MOST = 1024;

    /** Several fit in the memory that one may take, so that uneven ones do too. */
    private static final int PER_LARGEST = 4;

    /** All the rows at once, in their own order. */
    static final Instalments ONE = new Instalments(1, 0);

    static Instalments of(long bytes, long mostBytesEach) {
        return new Instalments(Integer.highestOneBit(Math.clamp(2 * PER_LARGEST * bytes / mostBytesEach, 2, MOST)), 0);
    }

    Instalments next() {
        return new Instalments(count, given + 1);
    }

    boolean areAllGiven() {
        return given == count;
    }

    /** Adds a last column with each row's {@linkplain Buckets#MARKED mark}, which is the same throughout an instalment. */
    Batch marked(Batch rows) {
        long[] marks = RowHash.of(rows.columns(), rows.size());
        for (int row = 0; row < marks.length; row++) {
            marks[row] = (long) numberOf(marks[row]) * (Buckets.MARKS / count);
        }
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(marks, null, marks.length));
        return new Batch(rows.size(), columns);
    }

    static Batch unmarked(Batch marked) {
        return new Batch(
                marked.size(), marked.columns().subList(0, marked.columns().size() - 1));
    }

    /** The marked rows of the instalment that is to be given next. */
    Selection.Hashes due() {
        int width = Buckets.MARKS / count * Buckets.MARK_WIDTH;
        return new Selection.Hashes(given * width, (given + 1) * width);
    }

    Batch withoutGiven(Batch rows) {
        if (given == 0) {
            return rows;
        }
        long[] hashes = RowHash.of(rows.columns(), rows.size());
        int[] wanted = IntStream.range(0, rows.size())
                .filter(row -> numberOf(hashes[row]) >= given)
                .toArray();
        return rows.gather(wanted, wanted.length);
    }

    private int numberOf(long hash) {
        return (int) ((hash >>> Integer.SIZE) * count >>> Integer.SIZE);
    }
}
