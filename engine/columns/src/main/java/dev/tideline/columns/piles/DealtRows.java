package dev.tideline.columns.piles;

import java.util.List;

/**
 * Rows that were dealt together.
 *
 * @param starts where each pile begins, and then where the last one ends
 */
record DealtRows(List<DealtColumn> columns, int[] starts, long bytes) {
    DealtRows(List<DealtColumn> columns, int[] starts) {
        this(
                columns,
                starts,
                (long) Integer.BYTES * starts.length
                        + columns.stream().mapToLong(DealtColumn::bytes).sum());
    }

    int rows() {
        return starts[starts.length - 1];
    }
}
