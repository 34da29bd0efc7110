package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;

/** BIT_AND or BIT_OR. */
public final class Bitwise extends FoldAccumulator {
    public Bitwise(Fold fold) {
        super(fold);
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return new LongVector(words.column(groups, count, 0), words.where(groups, count, 1, 0), count);
    }
}
