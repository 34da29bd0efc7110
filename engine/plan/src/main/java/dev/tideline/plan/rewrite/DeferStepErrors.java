package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Under USING KEY, timing decides which values are followed before a better one comes, and following one may overflow.
 * Such an error counts only if the value is still its key's best at the end. So the step is made to skip the rows that
 * fail, and the step as written then runs once more, over the best values alone.
 *
 * <p>If that succeeds, the best values were followed in full, so they are the true fixpoint, and the rows that it adds
 * are no better than those found. It costs a second copy of the recursion, and so is kept for a query that has met an error.
 */
public final class DeferStepErrors {
    private DeferStepErrors() {}

    /** Takes a plan that has been rewritten already, since no column of the last step may be pruned. Empty if nothing changes. */
    public static Optional<Plan> in(Plan plan) {
        return Optional.of(deferring(plan)).filter(it -> !it.equals(plan)).map(Plans::unshared);
    }

    /** Whether its step computes anything. Its inputs are read several times, and so must give the same rows each time. */
    private static boolean suits(Plan.Recursion recursion) {
        return recursion.best().isPresent()
                && Plans.isRepeatable(recursion)
                && !skipping(recursion.step(), recursion).equals(recursion.step());
    }

    /** One check of a nested recursion is enough, so its other copies have none, or each level would triple the plan. */
    private static Plan deferring(Plan step) {
        Plan checkedBeneath = Plans.mapInputs(step, DeferStepErrors::deferring);
        if (!(step instanceof Plan.Recursion strict && suits(strict))) {
            return checkedBeneath;
        }
        Plan.Recursion unchecked = (Plan.Recursion) Plans.mapInputs(strict, DeferStepErrors::lenientThroughout);
        Plan best = bestRows(lenient(unchecked), strict);
        Plan once = Plans.transformUp(unchecked.step(), part -> isFound(part, strict) ? best : part);
        return new Plan.Union(List.of(lenient((Plan.Recursion) checkedBeneath), once), strict.columns());
    }

    private static Plan lenientThroughout(Plan step) {
        Plan beneath = Plans.mapInputs(step, DeferStepErrors::lenientThroughout);
        return step instanceof Plan.Recursion strict && suits(strict) ? lenient((Plan.Recursion) beneath) : beneath;
    }

    /** Whether its step can be made to skip the rows that fail: all that may fail in it is worked out from found rows. */
    static boolean canSkip(Plan step, Plan.Recursion recursion, FailingSteps failures, Bounds bounds) {
        if (!readsFound(step, recursion)) {
            return !failures.within(step) && Plans.hasOneAnswer(step);
        }
        boolean isGuarded = Plans.isRowByRow(step) || (step instanceof Plan.Join join && join.kind() == JoinKind.INNER);
        return (isGuarded || !bounds.mayFail(step))
                && step.inputs().stream().allMatch(input -> canSkip(input, recursion, failures, bounds));
    }

    /** Its step, with a condition that fails on just those rows that the {@link #lenient} one skips. */
    static Plan failingWhereSkipped(Plan.Recursion recursion) {
        return guarding(
                recursion.step(),
                recursion,
                value -> HiddenErrors.checked(new Call(Function.ERROR_OF, List.of(value), Type.TEXT), Expression.TRUE));
    }

    static Plan lenient(Plan.Recursion strict) {
        return new Plan.Recursion(
                strict.id(), strict.seed(), skipping(strict.step(), strict), true, strict.columns(), strict.best());
    }

    private static Plan skipping(Plan step, Plan.Recursion recursion) {
        return guarding(step, recursion, value -> Expressions.test(Function.SUCCEEDS, value));
    }

    private static Plan guarding(Plan step, Plan.Recursion recursion, UnaryOperator<Expression> guard) {
        if (!readsFound(step, recursion)) {
            return step;
        }
        return switch (Plans.mapInputs(step, input -> guarding(input, recursion, guard))) {
            case Plan.Filter(Plan input, Expression condition) -> new Plan.Filter(input, guarded(condition, guard));
            case Plan.Project(Plan input, List<Expression> values, List<Column> columns) ->
                new Plan.Project(Plans.filter(input, guards(values, guard)), values, columns);
            // The other kinds may not look at the value, so they fail on all of a key's values or on none.
            case Plan.Join join
            when join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI ->
                new Plan.Join(join.kind(), join.left(), join.right(), join.keys(), guarded(join.residual(), guard));
            case Plan other -> other;
        };
    }

    private static Expression guarded(Expression condition, UnaryOperator<Expression> guard) {
        List<Expression> guards = guards(List.of(condition), guard);
        return guards.isEmpty() ? condition : Expressions.test(Function.AND, guards.getFirst(), condition);
    }

    private static List<Expression> guards(List<Expression> values, UnaryOperator<Expression> guard) {
        return values.stream().filter(value -> value instanceof Call).map(guard).toList();
    }

    /** The rows that nothing replaces. As in {@link Plan.Recursion.Best}, NaN and each infinity stand apart. */
    static Plan bestRows(Plan found, Plan.Recursion recursion) {
        Plan.Recursion.Best best = recursion.best().orElseThrow();
        List<Column> columns = new ArrayList<>(recursion.columns());
        List<Expression> values = new ArrayList<>(Expressions.references(columns));
        List<Integer> keys = new ArrayList<>(recursion.keys());
        Column compared = columns.get(best.column());
        if (compared.type().layout() == Type.Layout.DOUBLE) {
            keys.add(columns.size());
            values.add(unlessFinite(values.get(best.column())));
            columns.add(compared.orNull());
        }
        Plan groups = new Plan.Aggregate(
                new Plan.Project(found, values, columns),
                keys,
                List.of(new AggregateCall(best.least() ? BuiltIn.MIN : BuiltIn.MAX, List.of(best.column()), compared)));
        List<Integer> order =
                new ArrayList<>(Plans.positions(0, recursion.keys().size()));
        order.add(best.column(), keys.size());
        return Plans.select(groups, order);
    }

    /** NULL for an ordinary number. */
    private static Expression unlessFinite(Expression number) {
        Type type = number.type();
        Expression isFinite = Expressions.test(
                Function.LESS,
                new Call(Function.ABS, List.of(number), type),
                new Literal(Double.POSITIVE_INFINITY, type));
        return new Call(Function.CASE, List.of(isFinite, new Literal(null, type), number), type);
    }

    private static boolean readsFound(Plan step, Plan.Recursion recursion) {
        return isFound(step, recursion) || step.inputs().stream().anyMatch(input -> readsFound(input, recursion));
    }

    private static boolean isFound(Plan step, Plan.Recursion recursion) {
        return step instanceof Plan.WorkTable found && found.id() == recursion.id();
    }
}
