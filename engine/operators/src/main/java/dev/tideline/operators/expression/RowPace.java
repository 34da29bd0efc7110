package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;

/** Lets a query be stopped every few rows, and at once after a long one. Asking at each row costs as much as a cheap function. */
final class RowPace {
    private static final int BYTES_BETWEEN_CHECKS = 2048;
    private static final int BYTES_FOR_A_ROW = 64;

    private long bytesLeft;

    /** For work so cheap that a whole batch of short rows takes no time to speak of. */
    boolean advanceIfLong(int bytes) {
        if (bytes > BYTES_BETWEEN_CHECKS) {
            advance(bytes);
        }
        return bytes > BYTES_BETWEEN_CHECKS;
    }

    void advance(long bytes) {
        bytesLeft -= bytes + BYTES_FOR_A_ROW;
        if (bytesLeft < 0) {
            bytesLeft = BYTES_BETWEEN_CHECKS;
            Cancellation.check();
        }
    }
}
