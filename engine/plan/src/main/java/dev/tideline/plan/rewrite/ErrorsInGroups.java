package dev.tideline.plan.rewrite;

import static dev.tideline.plan.rewrite.HiddenErrors.NONE;
import static dev.tideline.plan.rewrite.HiddenErrors.firstOf;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A grouping of rows with {@link HiddenErrors}. An aggregate takes the least error of its rows, and a group is doubtful
 * if any of them is. A row whose key is unknown joins no other's group, and makes a doubtful one of its own.
 */
final class ErrorsInGroups {
    private final Projector rows;
    private final List<Integer> keys = new ArrayList<>();
    private final List<AggregateCall> calls = new ArrayList<>();

    private ErrorsInGroups(Plan input) {
        this.rows = Projector.extending(input);
    }

    /** With {@code isLookedUp}, a DISTINCT gives each key once, though it must then wait for all its rows. */
    static HiddenErrors of(Plan.Aggregate groups, HiddenErrors input, boolean isLookedUp, Bounds bounds) {
        if (PercentileStep.of(groups).isPresent() && input.hasAny()) {
            return percentiles(groups, input, bounds);
        }
        ErrorsInGroups grouping = new ErrorsInGroups(input.plan());
        return grouping.build(
                groups, input, groups.calls().isEmpty() && !groups.keys().isEmpty() && !isLookedUp, bounds);
    }

    /** No other aggregate may stand beside a percentile. So its errors are keys, and a second grouping merges them. */
    private static HiddenErrors percentiles(Plan.Aggregate groups, HiddenErrors input, Bounds bounds) {
        HiddenErrors apart = new ErrorsInGroups(input.plan())
                .build(groups, input, true, bounds)
                .stored(groups.columns());
        int keys = groups.keys().size();
        List<AggregateCall> merges = Lists.map(
                Plans.positions(keys, Plans.width(groups)),
                column -> new AggregateCall(
                        BuiltIn.MIN, List.of(column), groups.columns().get(column)));
        return of(new Plan.Aggregate(groups, Plans.positions(0, keys), merges), apart, true, bounds);
    }

    private HiddenErrors build(Plan.Aggregate groups, HiddenErrors input, boolean errorsAreKeys, Bounds bounds) {
        List<Expression> values =
                Lists.map(groups.keys(), column -> key(input.values().get(column)));
        List<Expression> errors =
                Lists.map(groups.keys(), column -> key(input.errors().get(column)));
        UnaryOperator<Expression> merged = errorsAreKeys ? this::key : this::least;
        Expression doubt = firstOf(Lists.join(List.of(merged.apply(input.rowError())), errors));
        List<Expression> ofArguments = Lists.map(groups.calls(), call -> merged.apply(input.errorIn(call.arguments())));
        for (AggregateCall call : groups.calls()) {
            boolean mayFail = mayFail(call, input.plan(), bounds);
            values.add(result(mayFail ? tried(call, false) : call));
            errors.add(firstOf(doubt, ofArguments.removeFirst(), mayFail ? result(tried(call, true)) : NONE));
        }
        return new HiddenErrors(
                new Plan.Aggregate(rows.build(), keys, calls),
                values,
                errors,
                groups.keys().isEmpty() ? NONE : doubt);
    }

    static boolean mayFail(AggregateCall call, Plan input, Bounds bounds) {
        return !(call.function() instanceof AggregateFunction.Percentile)
                && call.function() != BuiltIn.STRING_AGG
                && !call.isExtreme()
                && !bounds.neverFails(call, input);
    }

    static AggregateCall tried(AggregateCall call, boolean givesError) {
        return new AggregateCall(
                new AggregateFunction.Tried(call.function(), call.result().type(), givesError),
                call.arguments(),
                givesError ? HiddenErrors.COLUMN : call.result().orNull());
    }

    /** All keys must come before the first call. */
    private Expression key(Expression value) {
        if (value.equals(NONE)) {
            return NONE;
        }
        int column = rows.add(value);
        if (!keys.contains(column)) {
            keys.add(column);
        }
        return new Reference(keys.indexOf(column), value.type());
    }

    private Expression least(Expression error) {
        return error.equals(NONE)
                ? NONE
                : result(new AggregateCall(BuiltIn.MIN, List.of(rows.add(error)), HiddenErrors.COLUMN));
    }

    private Expression result(AggregateCall call) {
        if (!calls.contains(call)) {
            calls.add(call);
        }
        return new Reference(keys.size() + calls.indexOf(call), call.result().type());
    }
}
