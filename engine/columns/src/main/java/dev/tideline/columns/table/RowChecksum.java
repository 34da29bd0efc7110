package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Since;

/**
 * Stands for a bag of rows: the sums of 64-bit hashes of each. Neither their order nor their division into batches,
 * tasks or segments changes a sum. It tells accidents apart, and is no defence against a forger.
 *
 * @param first like {@code second}, of the rows as they are stored. The load ids of earlier releases hold these.
 * @param ofValues the same after their table has gained a column, widened one, or lost one that the rows left empty
 * @param droppedDefaults what {@code ofValues} would gain if the rows had the defaults of the columns that were last dropped with any
 */
public record RowChecksum(
        long rows,
        long first,
        long second,
        @Since(9) long ofValues,
        @Since(11) long droppedDefaults) {
    public static final RowChecksum EMPTY = new RowChecksum(0, 0, 0);

    /** For hashes that depend on no table's columns. */
    public RowChecksum(long rows, long first, long second) {
        this(rows, first, second, first);
    }

    public RowChecksum(long rows, long first, long second, long ofValues) {
        this(rows, first, second, ofValues, 0);
    }

    /** What a row's hash loses with this value, when its column is dropped. */
    public static long termOf(Table table, int column, Object value) {
        return new RowHasher(table, 1).termOf(column, value);
    }

    /** As the same statement would have given it before the drop of {@link #droppedDefaults}. */
    public RowChecksum beforeLatestDrop() {
        return new RowChecksum(rows, first, second, ofValues + droppedDefaults);
    }

    /** Of rows as {@link RowChecks#admit} gives them. Any columns after the table's do not count. */
    public static RowChecksum of(Table table, Batch batch) {
        RowHasher hasher = new RowHasher(table, Math.min(batch.size(), Batch.USUAL_ROWS));
        RowChecksum sum = EMPTY;
        for (int from = 0; from < batch.size(); from += Batch.USUAL_ROWS) {
            Cancellation.check();
            sum = sum.plus(hasher.sum(batch, from, Math.min(Batch.USUAL_ROWS, batch.size() - from)));
        }
        return sum;
    }

    public RowChecksum minus(RowChecksum less) {
        return plus(new RowChecksum(-less.rows, -less.first, -less.second, -less.ofValues, -less.droppedDefaults));
    }

    public RowChecksum plus(RowChecksum more) {
        return new RowChecksum(
                rows + more.rows,
                first + more.first,
                second + more.second,
                ofValues + more.ofValues,
                droppedDefaults + more.droppedDefaults);
    }
}
