package dev.tideline.dataflow.seal;

import dev.tideline.plan.Expression;
import java.util.Optional;

/** Follows which of a scan's splits have been merged, and says what the others can no longer change. */
public interface Seal {
    /**
     * Takes note of newly merged splits. Returns a condition that the settled groups meet, or nothing if no more can
     * have settled. A group that has met one such condition meets all the later ones.
     */
    Optional<Expression> after(int[] splits);
}
