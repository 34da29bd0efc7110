package dev.tideline.operators.window;

import dev.tideline.plan.Frame;

/**
 * For each of some consecutive rows, the stretch round it that its frame leaves out.
 *
 * @param firstRow where the first of them is
 * @param keepsOwnRows whether a row itself still counts, if its frame reaches it
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record Holes(long[] starts, long[] ends, long firstRow, boolean keepsOwnRows) {
    /** The frame whose edges are those of another's holes. */
    static Frame frameOf(Frame holed) {
        Frame.Edge edge =
                holed.exclusion() == Frame.Exclusion.CURRENT_ROW ? new Frame.Edge.Rows(0) : new Frame.Edge.Peers();
        return new Frame(edge, edge);
    }
}
