package dev.tideline.dataflow.execution;

import dev.tideline.plan.Plan;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A slower plan for a query, which may avoid an error in a value.
 *
 * @param plan makes it, if it can be made, when it is needed
 * @param resumes whether it may be needed after rows have been sent, and is sure to give those rows too
 */
public record Fallback(Supplier<Optional<Plan>> plan, boolean resumes) {
    public static final Fallback NONE = new Fallback(Optional::empty, false);
}
