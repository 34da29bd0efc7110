package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Estimates;
import java.util.List;

/**
 * A condition that can fail stays above the joins, which may drop the rows that it fails on. If it reads one small table, it
 * is also tried there, keeping any row on which it fails. That table's keys then filter the large ones.
 */
record TryFiltersEarly(Estimates estimates, boolean ignoresCosts) {
    /** A row that fails costs some microseconds. */
    private static final double MOST_ROWS = 100_000;

    private static final double LEAST_RATIO = 4;

    Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Filter filter) || !(ignoresCosts || estimates.hasSamples())) {
            return plan;
        }
        Plan input = filter.input();
        for (Expression conjunct : Expressions.conjuncts(filter.condition())) {
            if (conjunct instanceof Call && !Expressions.columnsUsed(conjunct).isEmpty()) {
                input = tried(input, conjunct, 0);
            }
        }
        Plan narrowed = input;
        return Plans.mapInputs(filter, _ -> narrowed);
    }

    /** Takes the most rows of any join that has been passed. */
    private Plan tried(Plan step, Expression condition, double rowsAbove) {
        Plan.Scan scan = Plans.scanBeneath(step).orElse(null);
        if (scan != null && !(step instanceof Plan.Project)) {
            double rows = estimates.rows(scan);
            if (rowsAbove == 0 || !(ignoresCosts || rows <= Math.min(MOST_ROWS, rowsAbove / LEAST_RATIO))) {
                return step;
            }
            Expression possibly = new Call(Function.TRY, List.of(condition, Expression.TRUE), Type.BOOLEAN);
            return step instanceof Plan.Filter own
                    ? Plans.filter(own.input(), Lists.join(Expressions.conjuncts(own.condition()), List.of(possibly)))
                    : new Plan.Filter(step, possibly);
        }
        if (step instanceof Plan.Project project && Projector.onlyCopies(project)) {
            return Plans.mapInputs(
                    step, input -> tried(input, Expressions.substitute(condition, project.expressions()), rowsAbove));
        }
        if (!(step instanceof Plan.Join join) || join.kind() != JoinKind.INNER) {
            return step;
        }
        int leftWidth = Plans.width(join.left());
        double most = Math.max(rowsAbove, estimates.rows(join));
        if (Expressions.readsOnly(condition, 0, leftWidth)) {
            return Plans.withInputs(join, List.of(tried(join.left(), condition, most), join.right()));
        }
        return Expressions.readsOnly(condition, leftWidth, Integer.MAX_VALUE)
                ? Plans.withInputs(
                        join,
                        List.of(
                                join.left(),
                                tried(join.right(), Expressions.remap(condition, column -> column - leftWidth), most)))
                : join;
    }
}
