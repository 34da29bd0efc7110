package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;

/**
 * Checks that a recursive term reads what has been found once, and treats each found row on its own.
 * Only then does the answer not depend on the order in which rows are found.
 */
final class Linearity {
    private Linearity() {}

    static int reads(Plan plan, int id) {
        int reads = plan instanceof Plan.WorkTable found && found.id() == id ? 1 : 0;
        for (Plan input : plan.inputs()) {
            reads += reads(input, id);
        }
        return reads;
    }

    /** The step, without any DISTINCT that the recursion's own UNION makes needless. */
    static Plan checked(Plan step, int id, String name, boolean distinct) {
        int reads = reads(step, id);
        if (reads == 0) {
            return step;
        }
        if (reads > 1) {
            throw invalid(name, "must not appear more than once: the recursion would not be linear");
        }
        switch (step) {
            case Plan.WorkTable _, Plan.Filter _, Plan.Project _, Plan.Unnest _ -> {}
            case Plan.Union _ -> {
                // The other branches would add their rows again in every round, and there are no rounds here.
                if (!distinct) {
                    throw SqlException.notSupported("A union inside the recursive term of a UNION ALL");
                }
            }
            case Plan.Join join -> {
                boolean onRight = reads(join.right(), id) > 0;
                if (join.kind() == JoinKind.FULL || onRight && join.kind() != JoinKind.INNER) {
                    throw invalid(
                            name, "must not appear in a subquery, under EXCEPT, or on an outer join's optional side");
                }
            }
            case Plan.Aggregate grouping
            when grouping.calls().isEmpty() -> {
                if (!distinct) {
                    throw SqlException.notSupported("DISTINCT in the recursive term of a UNION ALL");
                }
                return checked(Plans.select(grouping.input(), grouping.keys()), id, name, true);
            }
            case Plan.Sort _, Plan.Limit _, Plan.Window _ ->
                throw SqlException.notSupported("ORDER BY, LIMIT or a window in a recursive term");
            default -> throw invalid(name, "must not be aggregated or counted: more rows could undo what was derived");
        }
        return Plans.mapInputs(step, input -> checked(input, id, name, distinct));
    }

    static SqlException invalid(String name, String rule) {
        return new SqlException(SqlState.INVALID_RECURSION, "the recursive reference to \"" + name + "\" " + rule);
    }
}
