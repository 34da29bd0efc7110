package dev.tideline.plan.estimate;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The column of a table that a step's column is a copy of.
 *
 * @param base the scan, or the filter directly above it
 */
record ColumnOrigin(Plan base, Plan.Scan scan, int ordinal) {
    /** One input's column. */
    record Source(Plan input, int column) {}

    static Optional<ColumnOrigin> of(Plan plan, int column) {
        Plan beneath = plan instanceof Plan.Filter filter ? filter.input() : plan;
        if (beneath instanceof Plan.Scan scan) {
            int ordinal = scan.ordinals().get(column);
            return ordinal < scan.table().columns().size()
                    ? Optional.of(new ColumnOrigin(plan, scan, ordinal))
                    : Optional.empty();
        }
        return source(plan, column).flatMap(source -> of(source.input, source.column));
    }

    /** One for each branch of any unions on the way. Empty if some branch has none. */
    static List<ColumnOrigin> ofBranches(Plan plan, int column) {
        if (plan instanceof Plan.Union union) {
            List<ColumnOrigin> all = new ArrayList<>();
            for (Plan branch : union.inputs()) {
                List<ColumnOrigin> some = ofBranches(branch, column);
                if (some.isEmpty()) {
                    return some;
                }
                all.addAll(some);
            }
            return all;
        }
        if (plan instanceof Plan.Scan || (plan instanceof Plan.Filter filter && filter.input() instanceof Plan.Scan)) {
            return of(plan, column).stream().toList();
        }
        return source(plan, column)
                .map(source -> ofBranches(source.input, source.column))
                .orElse(List.of());
    }

    /** The lowest column that this one is a copy of. */
    static Source maker(Plan plan, int column) {
        return source(plan, column)
                .map(below -> maker(below.input, below.column))
                .orElseGet(() -> new Source(plan, column));
    }

    /** The column one step down that this one copies. */
    static Optional<Source> source(Plan plan, int column) {
        return switch (plan) {
            case Plan.Project project ->
                copied(project.expressions().get(column)).map(read -> new Source(project.input(), read));
            case Plan.Grouped grouped ->
                column < grouped.keys().size()
                        ? Optional.of(new Source(grouped.input(), grouped.keys().get(column)))
                        : Optional.empty();
            case Plan.Unary unary ->
                !(unary instanceof Plan.Window) || column < Plans.width(unary.input())
                        ? Optional.of(new Source(unary.input(), column))
                        : Optional.empty();
            case Plan.Unnest unnest ->
                column < Plans.width(unnest.input())
                        ? Optional.of(new Source(unnest.input(), column))
                        : Optional.empty();
            case Plan.Join join -> {
                int leftWidth = Plans.width(join.left());
                yield Optional.of(
                        column < leftWidth
                                ? new Source(join.left(), column)
                                : new Source(join.right(), column - leftWidth));
            }
            case Plan.Leaf _, Plan.Union _, Plan.SetOperation _, Plan.Recursion _ -> Optional.empty();
        };
    }

    /** Integers of every width are the same long. */
    private static Optional<Integer> copied(Expression value) {
        return switch (value) {
            case Expression.Reference copy -> Optional.of(copy.column());
            case Expression.Call cast
            when cast.function() == Function.CAST
                    && cast.type().isInteger()
                    && cast.arguments().getFirst().type().isInteger() ->
                copied(cast.arguments().getFirst());
            case Expression.Call _, Expression.Literal _ -> Optional.empty();
        };
    }
}
