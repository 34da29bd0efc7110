package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Moves conditions towards the scans, and into joins.
 *
 * <p>A conjunct that cannot fail may be tried anywhere, in any order. One that can fail moves only to
 * where it sees the same rows as before, and never ahead of an earlier conjunct, which may be its guard.
 *
 * @param isCareful whether it prepares a {@link CarefulPlan}, which chooses for itself among the keys that can fail
 */
record PushFilters(Bounds bounds, boolean isCareful) {
    private static final long LARGE_CONDITION_BYTES = 128 << 10;

    /** A long list of values is large too, but shallow, and must reach its scan. */
    private static final int DEEP_CONDITION = 32;

    PushFilters(Bounds bounds) {
        this(bounds, false);
    }

    Plan apply(Plan plan) {
        return push(plan, List.of());
    }

    private Plan push(Plan plan, List<Expression> conjuncts) {
        return switch (plan) {
            case Plan.Filter filter ->
                push(filter.input(), Lists.join(Expressions.conjuncts(filter.condition()), conjuncts));
            case Plan.Project project -> intoProjection(project, conjuncts);
            case Plan.Union _ -> beneath(plan, conjuncts);
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> beneath(plan, conjuncts);
            // Without keys there is a row even if no input passes.
            case Plan.Aggregate grouping
            when !grouping.keys().isEmpty() ->
                intoGroups(
                        grouping,
                        grouping.keys()::get,
                        Plans.positions(0, grouping.keys().size()),
                        conjuncts);
            case Plan.Window window -> intoGroups(window, column -> column, window.partition(), conjuncts);
            // As in PostgreSQL, such a condition is tried before the arrays are worked out, and so can guard them.
            case Plan.Unnest unnest ->
                intoGroups(unnest, column -> column, Plans.positions(0, Plans.width(unnest.input())), conjuncts);
            case Plan.Join join -> intoJoin(join, conjuncts);
            default -> Plans.filter(beneath(plan, List.of()), conjuncts);
        };
    }

    private Plan beneath(Plan plan, List<Expression> conjuncts) {
        return Plans.mapInputs(plan, input -> push(input, conjuncts));
    }

    /**
     * Beneath it, a condition holds the formula of each column that it reads. In nested queries that each compute and
     * filter, the plan would so grow with the square of their depth, or faster. Conditions stop before that matters.
     */
    private Plan intoProjection(Plan.Project project, List<Expression> conjuncts) {
        List<Expression> below =
                Lists.map(conjuncts, conjunct -> Expressions.substitute(conjunct, project.expressions()));
        // As where each branch of a union has its own constant. Such a test would make equal scans differ.
        below.removeIf(PushFilters::isConstantlyTrue);
        long bytes = PlanSize.of(below);
        boolean isUnwieldy = bytes > LARGE_CONDITION_BYTES
                && bytes > PlanSize.of(conjuncts)
                && below.stream().anyMatch(conjunct -> isDeeperThan(DEEP_CONDITION, conjunct));
        return isUnwieldy ? Plans.filter(beneath(project, List.of()), conjuncts) : beneath(project, below);
    }

    private static boolean isConstantlyTrue(Expression conjunct) {
        return conjunct instanceof Expression.Call call
                && call.arguments().stream().allMatch(Expression.Literal.class::isInstance)
                && Ranges.of(call, _ -> Range.ANY).equals(Range.exactly(1L));
    }

    private static boolean isDeeperThan(int depth, Expression expression) {
        return expression instanceof Expression.Call call
                && (depth == 0 || call.arguments().stream().anyMatch(argument -> isDeeperThan(depth - 1, argument)));
    }

    /** A condition on keys alone keeps or drops whole groups, or a window's whole partitions. */
    private Plan intoGroups(
            Plan grouping, IntUnaryOperator inputColumn, List<Integer> keys, List<Expression> conjuncts) {
        List<Expression> below = new ArrayList<>();
        List<Expression> above = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (Expressions.columnsUsed(conjunct).stream().allMatch(keys::contains)
                    && !Regrouping.splitsGroups(conjunct)
                    && (above.isEmpty() || !bounds.mayFail(grouping, conjunct))) {
                below.add(Expressions.remap(conjunct, inputColumn));
            } else {
                above.add(conjunct);
            }
        }
        return Plans.filter(beneath(grouping, below), above);
    }

    private Plan intoJoin(Plan.Join join, List<Expression> conjuncts) {
        JoinConditions conditions = new JoinConditions(join, conjuncts, bounds);
        Plan left = push(join.left(), conditions.forLeft());
        Plan right = push(join.right(), conditions.forRight());
        return conditions.join(left, right, isCareful);
    }
}
