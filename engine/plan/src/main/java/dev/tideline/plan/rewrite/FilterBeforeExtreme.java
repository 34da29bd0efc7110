package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Comparison;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code HAVING MAX(x) > c} holds exactly when some row has {@code x > c}, and then the maximum is one of
 * those rows. So if that MAX is the only aggregate, the other rows need not be grouped at all. If only
 * the keys are wanted, what remains is a filter and a DISTINCT. MIN, BOOL_OR and BOOL_AND are alike.
 */
final class FilterBeforeExtreme {
    private FilterBeforeExtreme() {}

    static Plan apply(Plan plan, Bounds bounds) {
        if (!(plan instanceof Plan.Filter filter
                && filter.input() instanceof Plan.Aggregate grouping
                && !grouping.keys().isEmpty()
                && grouping.calls().size() == 1)) {
            return plan;
        }
        AggregateCall call = grouping.calls().getFirst();
        List<Expression> below = new ArrayList<>();
        List<Expression> above = new ArrayList<>();
        for (Expression conjunct : Expressions.conjuncts(filter.condition())) {
            // An extreme has its argument's range, so this also proves that no row makes a cast fail.
            if (passesExtreme(conjunct, call.function(), grouping.keys().size())
                    && !bounds.mayFail(grouping, conjunct)) {
                below.add(Expressions.remap(conjunct, _ -> call.arguments().getFirst()));
            } else {
                above.add(conjunct);
            }
        }
        if (below.isEmpty()) {
            return plan;
        }
        Plan input = new PushFilters(bounds).apply(Plans.filter(grouping.input(), below));
        return Plans.filter(Plans.withInputs(grouping, List.of(input)), above);
    }

    private static boolean passesExtreme(Expression conjunct, AggregateFunction function, int column) {
        if (function == BuiltIn.BOOL_OR) {
            return isColumn(conjunct, column);
        }
        if (function == BuiltIn.BOOL_AND) {
            return conjunct instanceof Call call
                    && call.function() == Function.NOT
                    && isColumn(call.arguments().getFirst(), column);
        }
        return Comparison.of(conjunct)
                .filter(comparison -> isColumn(comparison.subject(), column) && comparison.function() != Function.EQUAL)
                .filter(comparison -> function == BuiltIn.MAX
                        ? comparison.boundsBelow()
                        : function == BuiltIn.MIN && comparison.boundsAbove())
                .isPresent();
    }

    private static boolean isColumn(Expression expression, int column) {
        if (expression instanceof Call call && Casts.keepsOrder(call)) {
            return isColumn(call.arguments().getFirst(), column);
        }
        return expression instanceof Reference reference && reference.column() == column;
    }
}
