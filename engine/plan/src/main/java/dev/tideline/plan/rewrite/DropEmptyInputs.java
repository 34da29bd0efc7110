package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.List;

/**
 * A filter that no row could pass, such as {@code 's' = 'w'}, gives no rows, and neither do most steps above it.
 * They leave the plan, and with them the other inputs of their joins. Nothing new is evaluated, so nothing new can fail.
 */
final class DropEmptyInputs {
    private DropEmptyInputs() {}

    static Plan apply(Plan plan) {
        // A recursion's step must go on reading the rows found.
        if (givesNothing(plan) && !Plans.readsFound(plan)) {
            return new Plan.Rows(plan.columns(), List.of());
        }
        if (plan instanceof Plan.Union union && union.inputs().stream().anyMatch(DropEmptyInputs::isEmpty)) {
            List<Plan> branches =
                    union.inputs().stream().filter(branch -> !isEmpty(branch)).toList();
            return branches.size() == 1
                    ? new Plan.Project(branches.getFirst(), Expressions.references(union.columns()), union.columns())
                    : new Plan.Union(branches, union.columns());
        }
        return plan;
    }

    private static boolean givesNothing(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> isEmpty(filter.input()) || Ranges.rulesOut(filter.condition(), _ -> Range.ANY);
            // Without keys there is a row even if there is no input.
            case Plan.Grouped grouped -> !grouped.keys().isEmpty() && isEmpty(grouped.input());
            case Plan.Unnest unnest -> isEmpty(unnest.input());
            case Plan.Unary unary -> isEmpty(unary.input());
            case Plan.Join join
            when join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI ->
                isEmpty(join.left()) || isEmpty(join.right());
            case Plan.Join join -> isEmpty(join.left()) && (join.kind() != JoinKind.FULL || isEmpty(join.right()));
            case Plan.Union union -> union.inputs().stream().allMatch(DropEmptyInputs::isEmpty);
            case Plan.SetOperation operation -> isEmpty(operation.left());
            case Plan.Leaf _, Plan.Recursion _ -> false;
        };
    }

    static boolean isEmpty(Plan plan) {
        return plan instanceof Plan.Project project
                ? isEmpty(project.input())
                : plan instanceof Plan.Rows listed && listed.rows().isEmpty();
    }
}
