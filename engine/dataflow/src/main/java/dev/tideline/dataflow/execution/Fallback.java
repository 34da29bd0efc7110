package dev.tideline.dataflow.execution;

import dev.tideline.plan.Plan;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A slower plan for a query, which may avoid an error in a value.
 *
 * @param plan makes it, if it can be made, when it is needed
 */
public record Fallback(Supplier<Optional<Plan>> plan, EarlyRows earlyRows) {
    public static final Fallback NONE = new Fallback(Optional::empty, EarlyRows.NONE);

    /** What becomes of rows that are ready while the error may still come. */
    public enum EarlyRows {
        /** There are none. */
        NONE,
        /** They are sorted, and wait for the last of them. If they prove many, the query moves to the slower plan. */
        HELD_BACK,
        /** The slower plan gives them too, and the query moves to it before they are too many to remember. */
        REMEMBERED,
        /** Likewise, but the slower plan would belie the query's label, so only an error is a reason to move. */
        REMEMBERED_WHILE_FEW
    }

    boolean resumes() {
        return earlyRows == EarlyRows.REMEMBERED || earlyRows == EarlyRows.REMEMBERED_WHILE_FEW;
    }
}
