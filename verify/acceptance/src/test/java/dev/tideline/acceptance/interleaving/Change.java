package dev.tideline.acceptance.interleaving;

import java.util.function.Consumer;

/** A statement, and what it does to the model when its transaction commits. */
record Change(Kind kind, String sql, Consumer<Model> effect) {
    enum Kind {
        /** It conflicts with another of its kind only over a row that both delete. */
        ROWS,
        /** Once committed, it must not fail an open block that only changes rows. */
        HARMLESS,
        /** It may fail any open block. */
        DISTURBING
    }
}
