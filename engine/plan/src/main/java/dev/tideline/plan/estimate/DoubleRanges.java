package dev.tideline.plan.estimate;

import dev.tideline.plan.Function;
import java.util.List;

/** Interval arithmetic on finite doubles. Rounding never reverses two results, so the corners stay the extremes. */
final class DoubleRanges {
    private DoubleRanges() {}

    static Range of(Function function, Range left, Range right, boolean nullable, boolean mayFail) {
        if (function == Function.NEGATE || function == Function.ABS) {
            return new Range(null, null, true, nullable, mayFail);
        }
        Range unknown = new Range(null, null, true, nullable, true);
        if (function == Function.MODULO
                || !isFinite(left)
                || !isFinite(right)
                || (function == Function.DIVIDE && nearestZero(right) == 0)) {
            return unknown;
        }
        double low = Double.POSITIVE_INFINITY;
        double high = Double.NEGATIVE_INFINITY;
        for (Object first : List.of(left.low(), left.high())) {
            for (Object second : List.of(right.low(), right.high())) {
                double corner = apply(function, (Double) first, (Double) second);
                low = Math.min(low, corner);
                high = Math.max(high, corner);
            }
        }
        Range result = new Range(low, high, true, nullable, mayFail);
        // As in PostgreSQL, a product or a quotient that is too small for a double is an error as well.
        boolean mayUnderflow = nearestZero(result) == 0
                && (function == Function.DIVIDE
                        || (function == Function.MULTIPLY && nearestZero(left) < 1 && nearestZero(right) < 1));
        return isFinite(result) && !mayUnderflow ? result : unknown;
    }

    private static double apply(Function function, double first, double second) {
        return switch (function) {
            case ADD -> first + second;
            case SUBTRACT -> first - second;
            case MULTIPLY -> first * second;
            default -> first / second;
        };
    }

    private static boolean isFinite(Range range) {
        return range.low() instanceof Double low
                && range.high() instanceof Double high
                && Double.isFinite(low)
                && Double.isFinite(high);
    }

    private static double nearestZero(Range range) {
        return Math.max(0, Math.max((Double) range.low(), -(Double) range.high()));
    }
}
