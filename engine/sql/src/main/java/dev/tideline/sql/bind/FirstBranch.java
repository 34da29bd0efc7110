package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * {@code wanted UNION ALL fallback LIMIT 1} is how one asks for a row, or else a default, since PostgreSQL tries the
 * branches in turn. Here they run at once, and a constant would always win. So each gives one row, and the earliest is kept.
 */
final class FirstBranch {
    private FirstBranch() {}

    /** Empty if the rows are no union. A recursion is left to the plain LIMIT, which may be all that ends it. */
    static Optional<Plan> oneRow(Plan rows) {
        List<Plan> branches = branches(rows);
        if (branches.size() < 2 || Depths.hasRecursion(rows) || Plans.readsFound(rows)) {
            return Optional.empty();
        }
        int width = Plans.width(rows);
        List<Column> columns = new ArrayList<>(rows.columns());
        columns.add(new Column("branch", Type.BIGINT, false));
        List<Plan> numbered = new ArrayList<>();
        for (Plan branch : branches) {
            List<Expression> values = Expressions.references(branch.columns());
            values.add(Literals.bigint(numbered.size()));
            numbered.add(new Plan.Project(new Plan.Limit(branch, 0, 1), values, columns));
        }
        Plan earliest = new Plan.Sort(new Plan.Union(numbered, columns), List.of(new SortKey(width, false, false)), 1);
        return Optional.of(Plans.select(earliest, Plans.positions(0, width)));
    }

    /** Each with the filters and projections that stand above the union. */
    private static List<Plan> branches(Plan step) {
        if (step instanceof Plan.Union) {
            return step.inputs().stream()
                    .flatMap(input -> branches(input).stream())
                    .toList();
        }
        List<Plan> beneath = Plans.isRowByRow(step) ? branches(step.inputs().getFirst()) : List.of();
        return beneath.size() < 2
                ? List.of(step)
                : beneath.stream()
                        .map(branch -> Plans.withInputs(step, List.of(branch)))
                        .toList();
    }
}
