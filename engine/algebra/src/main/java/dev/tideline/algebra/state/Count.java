package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;

public final class Count extends FoldAccumulator {
    public Count() {
        super(Sums.COUNT);
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return new LongVector(words.column(groups, count, 0), null, count);
    }
}
