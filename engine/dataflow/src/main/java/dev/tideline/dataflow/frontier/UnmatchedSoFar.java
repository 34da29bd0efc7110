package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The conditions for the passes of an anti or left join on workers: which left rows no right row can still match. As for
 * {@link SettledSoFar}, a row that has met one meets all the later ones. Lives on the strand.
 */
public final class UnmatchedSoFar {
    private final Plan.Join join;
    private final List<Expression> conditions = new ArrayList<>();

    public UnmatchedSoFar(Plan.Join join) {
        this.join = join;
    }

    /** For a right input that lacks only these rows. Empty if it could settle nothing new. */
    public Optional<Expression> next(Frontier pending) {
        Edge unknown = new Edge(Frontier.UNKNOWN, () -> Frontier.UNKNOWN);
        Expression settled =
                new JoinRule(join, unknown, new Edge(pending, () -> Frontier.UNKNOWN), true).settledLefts();
        if (settled.equals(Expression.FALSE) || conditions.contains(settled)) {
            return Optional.empty();
        }
        conditions.addFirst(settled);
        return Optional.of(SealConditions.any(conditions));
    }
}
