package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.estimate.Range;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Tries a threshold on sums of both signs as if every row of the frontier did its worst to them, in the one group. */
final class Margin {
    /** A worst case in doubles is rounded three times, by half a place each, and two of them are compared. */
    private static final int PLACES_OF_SLACK = 4;

    private Margin() {}

    static Expression atWorst(ByFrontier.Threshold threshold, Plan.Grouped step, Edge input) {
        List<Expression> columns = new ArrayList<>(Expressions.references(step.groupColumns()));
        for (ByFrontier.Sum sum : threshold.sums()) {
            int summed = step.calls().get(sum.call()).arguments().getFirst();
            if (!isBounded(input.pending(), summed)) {
                return Expression.FALSE;
            }
            int column = step.keys().size() + sum.call();
            columns.set(column, plus(columns.get(column), harm(input, summed, sum.least())));
        }
        return Expressions.substitute(threshold.condition(), columns);
    }

    private static boolean isBounded(Frontier rows, int column) {
        return rows.stream().allMatch(box -> {
            Range range = box.range(column);
            return box.count(column) < Box.UNCOUNTED
                    && (!range.hasValues() || range.low() != null && range.high() != null);
        });
    }

    private static BigDecimal harm(Edge input, int column, boolean least) {
        BigDecimal slack = slack(input.all(), column);
        return input.pending().stream()
                .filter(box -> box.range(column).hasValues())
                .map(box -> (least
                                ? exact(box.range(column).low())
                                        .min(BigDecimal.ZERO)
                                        .subtract(slack)
                                : exact(box.range(column).high())
                                        .max(BigDecimal.ZERO)
                                        .add(slack))
                        .multiply(new BigDecimal(box.count(column))))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** With this much more harm from each value, rounding cannot make the worst case turn back as rows are merged. */
    private static BigDecimal slack(Frontier all, int column) {
        double largestTotal = all.stream()
                .mapToDouble(box -> box.range(column).low() instanceof Double least
                                && box.range(column).high() instanceof Double greatest
                        ? Math.max(-least, greatest) * box.count(column)
                        : 0)
                .sum();
        return largestTotal == 0 ? BigDecimal.ZERO : new BigDecimal(PLACES_OF_SLACK * Math.ulp(2 * largestTotal));
    }

    /** The planner has shown that no total of the column's values overflows. */
    private static Expression plus(Expression sum, BigDecimal harm) {
        Object value = switch (sum.type().layout()) {
            case LONG -> harm.longValueExact();
            case WIDE -> harm.toBigIntegerExact();
            case DOUBLE -> harm.doubleValue();
            case TEXT -> throw new IllegalArgumentException("Text has no sum");
        };
        return new Call(Function.ADD, List.of(sum, new Literal(value, sum.type())), sum.type());
    }

    /** A decimal stays unscaled, as its sum has the same scale. */
    private static BigDecimal exact(Object number) {
        return switch (number) {
            case Double real -> new BigDecimal(real);
            case BigInteger wide -> new BigDecimal(wide);
            default -> BigDecimal.valueOf((Long) number);
        };
    }
}
