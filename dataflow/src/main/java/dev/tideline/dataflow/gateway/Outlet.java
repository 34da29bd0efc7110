package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Piece;

/** Where a stage's accepted pieces go. Called on the control thread. */
public interface Outlet {
    void accept(Pass pass, Piece piece, int[] counted);

    /** Every unit of every pass has been counted. */
    void finish();
}
