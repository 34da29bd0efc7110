package dev.tideline.plan.rewrite;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Tentative;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.rewrite.DepthTrials.Extent;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A sort that keeps the first rows by depth. */
record FirstRows(Plan.Sort step, DepthOrder order) implements DepthGoal {
    /** Each is a row of the plan. */
    private static final int MOST_FAILING_ROWS = 4096;

    static Optional<FirstRows> of(Plan.Sort sort) {
        return sort.limit() == Plan.Sort.ALL
                ? Optional.empty()
                : DepthOrder.of(sort).map(order -> new FirstRows(sort, order));
    }

    @Override
    public long wanted() {
        return step.limit();
    }

    @Override
    public OptionalLong fullAt(long horizon, DepthTrials trials) {
        Extent taken = taken(horizon, trials);
        if (taken.rows() == wanted()) {
            // Earlier branches of a union may have keys of their own in the same column.
            return OptionalLong.of(order.looksAhead() ? horizon : Math.clamp(taken.depth(), 0, horizon));
        }
        boolean innerIsFull = order.limits().stream()
                .flatMap(sort -> of(sort).stream())
                .anyMatch(inner -> inner.taken(horizon, trials).rows() == inner.wanted());
        return innerIsFull ? OptionalLong.of(horizon) : OptionalLong.empty();
    }

    /** A trial's error is left for the query to raise, since it may be a subquery's that no row asks for. */
    @Override
    public Plan settled(DepthTrials trials) {
        try {
            return trials.upTo(trials.horizonFor(this), step);
        } catch (SqlException error) {
            Tentative.requireCausedByValues(error);
            if (wanted() > MOST_FAILING_ROWS) {
                throw error;
            }
            // One row cannot stand for several: an OFFSET would skip it, and its error.
            return Plans.withInputs(step, List.of(HiddenErrors.raising(error, step.columns(), (int) wanted())));
        }
    }

    private Extent taken(long horizon, DepthTrials trials) {
        Plan first = new Plan.Sort(order.rows(), step.keys(), step.limit());
        return trials.extent(first, step.keys().get(order.key()).column(), horizon);
    }
}
