package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Vector;
import java.util.Arrays;

/**
 * The rows of a batch that an expression is still needed for.
 *
 * @param rows null if it is all of them
 */
record ActiveRows(Batch batch, int[] rows, int size) {
    static ActiveRows all(Batch batch) {
        return new ActiveRows(batch, null, batch.size());
    }

    Vector column(int index) {
        // Every branch of an expression ends here or in a constant, so no size of expression delays a cancel.
        Cancellation.check();
        return rows == null ? batch.column(index) : batch.column(index).gather(rows, size);
    }

    /** Keeps the rows at the given ascending positions. */
    ActiveRows narrow(int[] positions, int count) {
        if (count == size) {
            return this;
        }
        int[] kept = Arrays.copyOf(positions, count);
        if (rows != null) {
            for (int i = 0; i < count; i++) {
                kept[i] = rows[kept[i]];
            }
        }
        return new ActiveRows(batch, kept, count);
    }
}
