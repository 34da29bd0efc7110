package dev.tideline.plan.rewrite;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * In {@code sum(grams / 1000.0)} no quotient is rounded, since the divisor goes into a power of ten. So the dividends are
 * added up as they are, which is far quicker than adding NUMERICs, and each total is scaled once.
 */
final class SumBeforeDividing {
    private SumBeforeDividing() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Aggregate groups && groups.input() instanceof Plan.Project project)
                || groups.calls().stream()
                        .allMatch(call -> factor(call, project).isEmpty())) {
            return plan;
        }
        Projector rows = Projector.extending(project.input());
        UnaryOperator<Integer> moved = column -> rows.add(project.expressions().get(column));
        List<Integer> keys = Lists.map(groups.keys(), moved);
        List<Expression> values = Expressions.references(groups.columns());
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : groups.calls()) {
            Optional<Literal> factor = factor(call, project);
            if (factor.isEmpty()) {
                calls.add(new AggregateCall(call.function(), Lists.map(call.arguments(), moved), call.result()));
                continue;
            }
            Expression dividend = ((Call)
                            project.expressions().get(call.arguments().getFirst()))
                    .arguments()
                    .getFirst();
            Type wide = Type.decimal(Type.MAX_PRECISION, dividend.type().scale());
            String name = "sum(" + Expressions.print(dividend, project.input().columns()) + ")";
            Reference total = new Reference(keys.size() + calls.size(), wide);
            values.set(
                    total.column(),
                    new Call(
                            Function.MULTIPLY,
                            List.of(total, factor.get()),
                            call.result().type()));
            calls.add(new AggregateCall(BuiltIn.SUM, List.of(rows.add(dividend)), new Column(name, wide, true)));
        }
        return new Plan.Project(new Plan.Aggregate(rows.build(), keys, calls), values, groups.columns());
    }

    /** One over the divisor, if the call is such a sum. No number of longs that could be read overflows 38 digits. */
    private static Optional<Literal> factor(AggregateCall call, Plan.Project project) {
        if (!(call.function() == BuiltIn.SUM
                && project.expressions().get(call.arguments().getFirst()) instanceof Call quotient
                && quotient.function() == Function.DIVIDE
                && quotient.type().isNumeric()
                && quotient.arguments().getFirst().type().layout() == Type.Layout.LONG
                && quotient.arguments().getLast() instanceof Literal(Long unscaled, Type type)
                && unscaled > 0)) {
            return Optional.empty();
        }
        BigDecimal divisor = BigDecimal.valueOf(unscaled, type.scale());
        int spareDigits =
                Numerics.QUOTIENT_SCALE - quotient.arguments().getFirst().type().scale();
        BigDecimal shortest =
                BigDecimal.ONE.divide(divisor, spareDigits, RoundingMode.DOWN).stripTrailingZeros();
        BigDecimal factor = shortest.setScale(Math.max(0, shortest.scale()), RoundingMode.UNNECESSARY);
        return factor.multiply(divisor).compareTo(BigDecimal.ONE) == 0 && factor.precision() <= Type.MAX_LONG_PRECISION
                ? Optional.of(new Literal(
                        factor.unscaledValue().longValueExact(), Type.decimal(Type.MAX_LONG_PRECISION, factor.scale())))
                : Optional.empty();
    }
}
