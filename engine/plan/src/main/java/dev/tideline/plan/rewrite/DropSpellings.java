package dev.tideline.plan.rewrite;

import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The two zeros are one key, so a grouping by a double also takes its maximum, to show -0 for a group that has no other. Where
 * the key cannot be zero it is its own maximum, and a DISTINCT or a HAVING need not wait for that.
 */
public final class DropSpellings {
    private DropSpellings() {}

    static Plan apply(Plan step, Bounds bounds) {
        return step instanceof Plan.Aggregate groups
                ? without(groups, key -> !bounds.column(groups.input(), key).mayEqual(Range.exactly(0.0)))
                : step;
    }

    /** For a plan whose input never ends. Its groups show either zero as 0. */
    public static Plan everywhere(Plan plan) {
        return Plans.transformUp(
                plan, step -> step instanceof Plan.Aggregate groups ? without(groups, _ -> true) : step);
    }

    /** A comparison cannot tell the zeros apart. Given the key itself, it can be made before the grouping. */
    static Expression inComparisons(Expression condition) {
        if (!(condition instanceof Call call)) {
            return condition;
        }
        List<Expression> arguments = Lists.map(call.arguments(), DropSpellings::inComparisons);
        return new Call(
                call.function(),
                Regrouping.compares(call.function()) ? Lists.map(arguments, Expressions::unspelled) : arguments,
                call.type());
    }

    /** Once projections are merged, a key that is spelled as itself is seen to be only that. */
    static Plan tidied(Plan step) {
        return step instanceof Plan.Project project
                        && project.expressions().stream()
                                .anyMatch(value -> !tidied(value).equals(value))
                ? new Plan.Project(
                        project.input(), Lists.map(project.expressions(), DropSpellings::tidied), project.columns())
                : step;
    }

    private static Expression tidied(Expression value) {
        return value instanceof Call call
                        && call.function() == Function.SPELLING_OF_KEY
                        && call.arguments().getFirst().equals(call.arguments().getLast())
                ? call.arguments().getLast()
                : value;
    }

    private static Plan without(Plan.Aggregate groups, Predicate<Integer> needsNone) {
        List<AggregateCall> kept = new ArrayList<>(groups.calls());
        if (!kept.removeIf(call ->
                groups.spellsAKey(call) && needsNone.test(call.arguments().getFirst()))) {
            return groups;
        }
        Plan fewer = new Plan.Aggregate(groups.input(), groups.keys(), kept);
        List<Expression> columns = Expressions.references(fewer.columns());
        List<Expression> values =
                new ArrayList<>(columns.subList(0, groups.keys().size()));
        for (AggregateCall call : groups.calls()) {
            values.add(columns.get(
                    kept.contains(call)
                            ? groups.keys().size() + kept.indexOf(call)
                            : groups.keys().indexOf(call.arguments().getFirst())));
        }
        return new Plan.Project(fewer, values, groups.columns());
    }
}
