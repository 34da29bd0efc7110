package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;
import java.util.function.Predicate;

/**
 * For outer rows that cannot be read twice, as a recursion's cannot. The subquery skips its rows that fail. An anti join
 * then looks those up for each outer row, and works out the failing value for any that it finds, which raises the error.
 */
final class FailingRowsApart {
    private final FailingSteps failures;
    private final Correlations correlations;
    private Plan checked;

    private FailingRowsApart(Plan left, FailingSteps failures) {
        this.failures = failures;
        this.correlations = new Correlations(Plans.width(left));
        this.checked = left;
    }

    static Plan apply(Plan.Join join, FailingSteps failures) {
        FailingRowsApart apart = new FailingRowsApart(join.left(), failures);
        Plan right = apart.skipping(join.right(), Correlations.of(join, failures));
        return right == join.right() ? join : Plans.withInputs(join, List.of(apart.checked, right));
    }

    private Plan skipping(Plan step, List<Expression> conditions) {
        if (!(step instanceof Plan.Unary unary) || !failures.within(step) || Askers.hasRecursion(step)) {
            return step;
        }
        Plan input = unary.input();
        List<Expression> values = switch (unary) {
            case Plan.Filter filter -> List.of(filter.condition());
            case Plan.Project project -> project.expressions();
            default -> List.of();
        };
        List<Expression> passing = beneath(unary, conditions, value -> !failures.of(input, value));
        Plan sound = skipping(input, passing);
        for (Expression value : values) {
            if (failures.of(input, value) && Plans.hasOneAnswer(input)) {
                Expression succeeds = Expressions.test(Function.SUCCEEDS, value);
                check(new Plan.Filter(sound, Expressions.test(Function.NOT, succeeds)), passing, value);
                sound = new Plan.Filter(sound, succeeds);
            }
        }
        return sound == input ? step : Plans.withInputs(step, List.of(sound));
    }

    private List<Expression> beneath(Plan.Unary step, List<Expression> conditions, Predicate<Expression> isSafe) {
        List<Expression> inputs = Expressions.references(step.input().columns());
        return switch (step) {
            case Plan.Filter _ -> conditions;
            case Plan.Project(Plan _, List<Expression> values, var _) ->
                correlations.over(correlations.reading(conditions, column -> isSafe.test(values.get(column))), values);
            case Plan.Grouped groups ->
                correlations.over(
                        correlations.onGroups(
                                conditions, Plans.positions(0, groups.keys().size())),
                        Lists.map(groups.keys(), inputs::get));
            case Plan.Window window -> correlations.onGroups(conditions, window.partition());
            case Plan.Sort _, Plan.Limit _ -> correlations.onGroups(conditions, List.of());
        };
    }

    private void check(Plan failing, List<Expression> conditions, Expression value) {
        Expression error =
                Expressions.test(Function.IS_NULL, Expressions.remap(value, column -> column + correlations.width()));
        checked = new Plan.Join(
                JoinKind.ANTI, checked, failing, List.of(), Expressions.and(Lists.join(conditions, List.of(error))));
    }
}
