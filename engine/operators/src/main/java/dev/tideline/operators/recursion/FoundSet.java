package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import java.util.function.Consumer;

/**
 * A recursion's rows: for each key its best row, and whether that is new, which means that only this round has given
 * one as good. Neither the order of the rows nor adding one twice makes a difference.
 */
sealed interface FoundSet permits FoundTable, FoundNumbers {
    /** Takes in rows that this round has derived. */
    void addDerived(Batch rows);

    /** Takes in rows of earlier rounds. */
    void addFound(Batch rows);

    /** From now on, all its rows count as found in earlier rounds. */
    void startRound();

    void forEachNew(Consumer<Batch> out);

    long retainedBytes();
}
