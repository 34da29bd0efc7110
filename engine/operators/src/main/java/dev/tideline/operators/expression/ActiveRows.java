package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Vector;
import java.util.Arrays;

/**
 * The rows of a batch that an expression is still needed for.
 *
 * @param rows null if it is all of them
 * @param scratchpad for results
 */
record ActiveRows(Batch batch, int[] rows, int size, Scratchpad scratchpad) {
    static ActiveRows all(Batch batch, Scratchpad scratchpad) {
        return new ActiveRows(batch, null, batch.size(), scratchpad);
    }

    /** Room for a long for each row, with any content. */
    long[] newLongs() {
        return scratchpad.longs(size);
    }

    Vector column(int index) {
        // Every branch of an expression ends here or in a constant, so no size of expression delays a cancel.
        Cancellation.check();
        return rows == null ? batch.column(index) : scratchpad.gather(batch.column(index), rows, size);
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
        return new ActiveRows(batch, kept, count, scratchpad);
    }
}
