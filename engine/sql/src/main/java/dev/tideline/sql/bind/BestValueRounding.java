package dev.tideline.sql.bind;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.Improvement;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Literals;
import java.util.List;

/**
 * Settles where the step of a USING KEY rounds a NUMERIC that comes from the best value. A plain quotient is rounded by
 * its dividend's digits, so a better value could give a worse one. A plain product is exact, so on a cycle it would
 * improve by ever less, through thousands of digits.
 *
 * @param inputs how the columns that an expression reads follow the best value
 */
record BestValueRounding(List<Motion> inputs) {
    private static final Type ROUNDED_PRODUCT = Type.numeric(Type.MAX_PRECISION);

    static Plan.Recursion settle(Plan.Recursion recursion) {
        if (recursion.best().isEmpty()) {
            return recursion;
        }
        Plan step = Plans.transformUp(recursion.step(), part -> settle(recursion, part));
        return (Plan.Recursion)
                Plans.withInputs(recursion, List.of(recursion.inputs().getFirst(), step));
    }

    private static Plan settle(Plan.Recursion recursion, Plan part) {
        if (!Plans.readsFound(part)) {
            return part;
        }
        BestValueRounding rounding = new BestValueRounding(part.inputs().stream()
                .flatMap(input -> Improvement.motions(recursion, input).stream())
                .toList());
        return switch (part) {
            case Plan.Filter filter -> new Plan.Filter(filter.input(), rounding.of(filter.condition()));
            case Plan.Project project ->
                new Plan.Project(
                        project.input(),
                        project.expressions().stream().map(rounding::of).toList(),
                        project.columns());
            case Plan.Join join ->
                new Plan.Join(join.kind(), join.left(), join.right(), join.keys(), rounding.of(join.residual()));
            default -> part;
        };
    }

    private Expression of(Expression expression) {
        if (!(expression instanceof Call call)
                || Expressions.columnsUsed(call).stream().allMatch(column -> inputs.get(column) == Motion.FIXED)) {
            return expression;
        }
        List<Expression> arguments = call.arguments().stream().map(this::of).toList();
        Type type = call.type();
        if (type.isNumeric() && call.function() == Function.DIVIDE) {
            return new Call(Function.ORDERLY_DIVIDE, arguments, type);
        }
        Call same = new Call(call.function(), arguments, type);
        return type.isNumeric()
                        && call.function() == Function.MULTIPLY
                        && arguments.stream().anyMatch(BestValueRounding::isFraction)
                ? Coercions.cast(
                        new Call(Function.ORDERLY_DIVIDE, List.of(same, Literals.bigint(1)), ROUNDED_PRODUCT), type)
                : same;
    }

    private static boolean isFraction(Expression factor) {
        return factor instanceof Literal && factor.type().scale() > 0;
    }
}
