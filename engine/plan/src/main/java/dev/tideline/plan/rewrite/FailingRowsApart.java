package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * For outer rows that cannot be read twice, as a recursion's cannot. The subquery skips its rows that fail. An anti join
 * then looks those up for each outer row, and works out the failing value for any that it finds, which raises the error.
 * So an outer row gets past only if nothing that bears on it was skipped.
 */
final class FailingRowsApart {
    /** Rows that were skipped. The conditions and the value are over an outer row, followed by one of these. */
    private record Skipped(Plan rows, List<Expression> conditions, Expression value) {}

    /** A filter stops at a conjunct that is NULL. An AND that is worked out as a value would go on, and might fail. */
    private record Guarded(List<Expression> conjuncts) {
        Expression value() {
            List<Expression> guards = Lists.map(
                    conjuncts.subList(0, conjuncts.size() - 1), guard -> Expressions.test(Function.IS_TRUE, guard));
            return Expressions.and(Lists.join(guards, List.of(conjuncts.getLast())));
        }

        Expression whereItSucceeds() {
            return Expressions.and(List.of(succeeds(value()), value()));
        }
    }

    private final FailingSteps failures;
    private final Correlations correlations;
    private final List<Skipped> skipped = new ArrayList<>();

    private FailingRowsApart(int outerWidth, FailingSteps failures) {
        this.failures = failures;
        this.correlations = new Correlations(outerWidth);
    }

    /**
     * @param join whose right input is read several times, and so must be repeatable
     * @param conditions that every matching pair meets, and that cannot fail
     */
    static Plan.Join apply(Plan.Join join, List<Expression> conditions, FailingSteps failures) {
        FailingRowsApart apart = new FailingRowsApart(Plans.width(join.left()), failures);
        Plan right = apart.skipping(join.right(), conditions);
        Plan checked = join.left();
        for (Skipped failing : apart.skipped) {
            List<Expression> error = List.of(Expressions.trueUnlessItFails(failing.value()));
            checked = new Plan.Join(
                    JoinKind.ANTI,
                    checked,
                    failing.rows(),
                    List.of(),
                    Expressions.and(Lists.join(failing.conditions(), error)));
        }
        return apart.skipped.isEmpty() ? join : (Plan.Join) Plans.withInputs(join, List.of(checked, right));
    }

    private Plan skipping(Plan step, List<Expression> conditions) {
        if (!failures.within(step)) {
            return step;
        }
        return switch (step) {
            case Plan.Aggregate total when isSingleValue(total) -> skipping(counted(total), conditions);
            case Plan.Having having when failures.at(having) -> skipping(filtered(having), conditions);
            case Plan.Unary unary -> unary(unary, conditions);
            case Plan.Join join -> join(join, conditions);
            case Plan.Union _ -> Plans.mapInputs(step, input -> skipping(input, conditions));
            case Plan.Unnest(Plan rows, List<Integer> _) ->
                Plans.mapInputs(
                        step,
                        input -> skipping(
                                input, correlations.reading(conditions, column -> column < Plans.width(rows))));
            case Plan.SetOperation _ -> {
                List<Expression> passing = correlations.onGroups(conditions, Plans.positions(0, Plans.width(step)));
                yield Plans.mapInputs(step, input -> skipping(input, passing));
            }
            case Plan.Leaf _, Plan.Recursion _ -> step;
        };
    }

    private Plan unary(Plan.Unary step, List<Expression> conditions) {
        Plan input = step.input();
        List<Expression> passing = beneath(step, conditions);
        Plan sound = skipping(input, passing);
        if (step instanceof Plan.Filter filter && failures.at(filter)) {
            Guarded guarded = guarded(input, filter.condition());
            skip(sound, passing, guarded.value());
            return new Plan.Filter(sound, guarded.whereItSucceeds());
        }
        List<Expression> values = step instanceof Plan.Project project ? project.expressions() : List.of();
        for (Expression value : values) {
            if (failures.of(input, value)) {
                skip(sound, passing, value);
                sound = new Plan.Filter(sound, succeeds(value));
            }
        }
        return sound == input ? step : Plans.withInputs(step, List.of(sound));
    }

    private List<Expression> beneath(Plan.Unary step, List<Expression> conditions) {
        List<Expression> inputs = Expressions.references(step.input().columns());
        return switch (step) {
            case Plan.Filter _ -> conditions;
            case Plan.Project project -> correlations.beneath(project, conditions, failures);
            case Plan.Grouped groups ->
                correlations.over(
                        correlations.onGroups(
                                conditions, Plans.positions(0, groups.keys().size())),
                        Lists.map(groups.keys(), inputs::get));
            case Plan.Window window -> correlations.onGroups(conditions, window.partition());
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> conditions;
            case Plan.Sort _, Plan.Limit _ -> correlations.onGroups(conditions, List.of());
        };
    }

    private Plan join(Plan.Join join, List<Expression> conditions) {
        int leftWidth = Plans.width(join.left());
        // A pair that the conditions reject may still decide whether a row is padded with NULLs.
        List<Expression> onPairs = correlations.reading(conditions, column -> switch (join.kind()) {
            case INNER -> true;
            case FULL -> false;
            default -> column < leftWidth;
        });
        List<Plan> inputs = inputs(join, onPairs);
        Plan left = inputs.getFirst();
        Plan right = inputs.getLast();
        if (!failures.at(join)) {
            return left == join.left() && right == join.right() ? join : Plans.withInputs(join, List.of(left, right));
        }
        Plan pairs = new Plan.Join(JoinKind.INNER, join.left(), join.right(), join.keys(), Expression.TRUE);
        Guarded residual = guarded(pairs, join.residual());
        skip(
                new Plan.Join(JoinKind.INNER, left, right, join.hashableKeys(), Expression.TRUE),
                onPairs,
                residual.value());
        return new Plan.Join(join.kind(), left, right, join.keys(), residual.whereItSucceeds());
    }

    /** Only one input asks for the other's rows. If both did, two failing rows that match might each excuse the other. */
    private List<Plan> inputs(Plan.Join join, List<Expression> onPairs) {
        int outerWidth = correlations.width();
        int leftWidth = Plans.width(join.left());
        int rightWidth = Plans.width(join.right());
        List<Expression> onMatches =
                Lists.join(onPairs, Lists.map(Correlations.of(join, failures), this::afterOuterRow));
        List<Expression> onLeft = correlations.reading(onPairs, column -> column < leftWidth);
        List<Expression> onRight = correlations.reading(onPairs, column -> column >= leftWidth);
        if (rightAsks(join, onRight.containsAll(onLeft) && onRight.size() > onLeft.size())) {
            UnaryOperator<Expression> turned = condition -> Expressions.remap(
                    condition,
                    column -> column < outerWidth
                            ? column
                            : column < outerWidth + leftWidth ? column + rightWidth : column - leftWidth);
            Plan right = skipping(join.right(), Lists.map(onRight, turned));
            return List.of(askedBy(right, join.left(), Lists.map(onMatches, turned)), right);
        }
        Plan left = skipping(join.left(), onLeft);
        return List.of(
                left,
                join.kind() == JoinKind.FULL
                        ? skipping(join.right(), onPairs)
                        : askedBy(left, join.right(), onMatches));
    }

    /** A correlation that is no equality reaches a table only through the outer values, so they ask even if they may fail. */
    private boolean rightAsks(Plan.Join join, boolean onlyRightIsCorrelated) {
        if (!failures.within(join.right())) {
            return join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
        }
        return join.kind() == JoinKind.INNER
                && onlyRightIsCorrelated
                && failures.within(join.left())
                && mayBeOuterValues(join.right());
    }

    /** Whether it has the form of the distinct outer values that a correlated subquery is joined with. */
    private static boolean mayBeOuterValues(Plan step) {
        return switch (step) {
            case Plan.Aggregate groups -> groups.calls().isEmpty();
            case Plan.Filter _, Plan.Project _, Plan.Join _ ->
                step.inputs().stream().allMatch(FailingRowsApart::mayBeOuterValues);
            default -> false;
        };
    }

    /** Those that cannot fail come first, as they may in the usual plan, which this one must not be worse than. */
    private Guarded guarded(Plan rows, Expression condition) {
        List<Expression> safe = new ArrayList<>();
        List<Expression> risky = new ArrayList<>();
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            (failures.of(rows, conjunct) ? risky : safe).add(conjunct);
        }
        return new Guarded(Lists.join(safe, risky));
    }

    /** @param conditions over an outer row, then one of the askers, then one of the step's */
    private Plan askedBy(Plan askers, Plan step, List<Expression> conditions) {
        FailingRowsApart inner = new FailingRowsApart(correlations.width() + Plans.width(askers), failures);
        Plan sound = inner.skipping(step, conditions);
        for (Skipped failing : inner.skipped) {
            Plan pairs = new Plan.Join(JoinKind.INNER, askers, failing.rows(), List.of(), Expression.TRUE);
            skipped.add(new Skipped(pairs, failing.conditions(), failing.value()));
        }
        return sound;
    }

    private void skip(Plan rows, List<Expression> conditions, Expression value) {
        Plan failing = new Plan.Filter(rows, Expressions.test(Function.NOT, succeeds(value)));
        skipped.add(new Skipped(failing, conditions, afterOuterRow(value)));
    }

    private Expression afterOuterRow(Expression expression) {
        return Expressions.remap(expression, column -> column + correlations.width());
    }

    private static Expression succeeds(Expression value) {
        return Expressions.test(Function.SUCCEEDS, value);
    }

    /** The same keys, with the condition in a step of its own, which can skip a group. */
    private static Plan filtered(Plan.Having having) {
        Plan groups = new Plan.Aggregate(having.input(), having.keys(), having.calls());
        return Plans.select(
                new Plan.Filter(groups, having.condition()),
                Plans.positions(0, having.keys().size()));
    }

    private static boolean isSingleValue(Plan.Aggregate total) {
        return total.keys().isEmpty()
                && total.calls().size() == 1
                && total.calls().getFirst().function() == BuiltIn.SINGLE_VALUE;
    }

    /** The same row, but a second input row is now an error in a value. The least of one row is that row. */
    private static Plan counted(Plan.Aggregate total) {
        AggregateCall only = total.calls().getFirst();
        Plan counted = new Plan.Aggregate(
                total.input(),
                List.of(),
                List.of(
                        new AggregateCall(BuiltIn.MIN, only.arguments(), only.result()),
                        new AggregateCall(BuiltIn.COUNT, List.of(), new Column("count", Type.BIGINT, false))));
        Expression value = new Expression.Call(
                Function.ONLY_VALUE,
                Expressions.references(counted.columns()),
                only.result().type());
        return new Plan.Project(counted, List.of(value), total.columns());
    }
}
