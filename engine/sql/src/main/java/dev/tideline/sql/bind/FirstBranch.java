package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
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

    /** Empty if the rows are no union. */
    static Optional<Relation> oneRow(Relation rows) {
        Plan plan = rows.plan();
        List<Plan> branches = branches(plan);
        if (branches.size() < 2 || Plans.readsFound(plan)) {
            return Optional.empty();
        }
        Relation first = rows.isCorrelated() ? forEachOuterRow(rows, branches) : rows.withPlan(once(plan, branches));
        return Optional.of(first.withOrder(ImpliedOrder.NONE));
    }

    /** A branch's own LIMIT ends any recursion in it, and one in a branch that is not needed never starts. */
    private static Plan once(Plan rows, List<Plan> branches) {
        int width = Plans.width(rows);
        List<Plan> firsts = branches.stream()
                .<Plan>map(branch -> new Plan.Limit(branch, 0, 1))
                .toList();
        Plan earliest = new Plan.Sort(numbered(rows, firsts), List.of(new SortKey(width, false, false)), 1);
        return Plans.select(earliest, Plans.positions(0, width));
    }

    /** Which rows of a branch count is not known until they meet the outer row, so no branch can stop early. */
    private static Relation forEachOuterRow(Relation rows, List<Plan> branches) {
        Reference branch = new Reference(rows.binding().freshNumber(), Type.BIGINT);
        List<Reference> variables = new ArrayList<>(rows.variables());
        variables.add(branch);
        Relation all =
                new Relation(rows.binding(), numbered(rows.plan(), branches), variables, rows.correlations(), false);
        return WindowStep.firstRows(all, List.of(), List.of(WindowStep.Key.ascending(branch)), 0, 1);
    }

    private static Plan numbered(Plan rows, List<Plan> branches) {
        List<Column> columns = new ArrayList<>(rows.columns());
        columns.add(new Column("branch", Type.BIGINT, false));
        List<Plan> numbered = new ArrayList<>();
        for (Plan branch : branches) {
            List<Expression> values = Expressions.references(branch.columns());
            values.add(Literals.bigint(numbered.size()));
            numbered.add(new Plan.Project(branch, values, columns));
        }
        return new Plan.Union(numbered, columns);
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
