package dev.tideline.operators.expression;

import dev.tideline.columns.PassingValues;
import dev.tideline.columns.ValueTooLargeException;

/** No budget is charged for values in passing, so they are bounded instead. Whoever can tries again with fewer rows. */
public final class BatchTooLargeException extends ValueTooLargeException {

    private BatchTooLargeException() {
        super("The values of one batch of rows take too much memory.");
    }

    /** One row cannot be cut, and is left to the limits on each value. */
    public static void check(long bytes, int rows) {
        if (bytes > PassingValues.limitBytes() && rows > 1) {
            throw new BatchTooLargeException();
        }
    }
}
