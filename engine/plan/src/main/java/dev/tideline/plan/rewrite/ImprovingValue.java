package dev.tideline.plan.rewrite;

import dev.tideline.algebra.Motion;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.Improvement;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Under USING KEY, timing decides which of a key's values are followed. So whether a row asks for a subquery is judged
 * without the conditions that read its value.
 *
 * @param recursion the one with USING KEY whose step a rewrite has reached, if any
 */
record ImprovingValue(Optional<Plan.Recursion> recursion) {
    static final ImprovingValue NONE = new ImprovingValue(Optional.empty());

    static ImprovingValue of(Plan.Recursion recursion) {
        return new ImprovingValue(Optional.of(recursion).filter(it -> it.best().isPresent()));
    }

    /** For conditions over a row of this part of the step, which other columns may follow. */
    Predicate<Expression> isUnreadIn(Plan part) {
        if (recursion.isEmpty() || !Plans.readsFound(part)) {
            return _ -> true;
        }
        List<Motion> motions = Improvement.motions(recursion.get(), part);
        return condition -> Expressions.columnsUsed(condition).stream()
                .allMatch(column -> column >= motions.size() || motions.get(column) == Motion.FIXED);
    }
}
