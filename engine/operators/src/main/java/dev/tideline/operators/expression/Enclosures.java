package dev.tideline.operators.expression;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Casts;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.Implementation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * For each row, two doubles between which an exact number surely lies. Both are NaN where nothing is known, which
 * includes every row whose value is NULL or might be an error.
 */
final class Enclosures {
    /** Far more than a few roundings to a double lose, or a quotient's rounding to 17 digits. */
    private static final double RELATIVE_SLACK = 1e-14;

    /** Covers whatever underflows. */
    private static final double ABSOLUTE_SLACK = 1e-140;

    private static final double LARGEST = 1e140;

    private final double[] low;
    private final double[] high;

    private Enclosures(double[] low, double[] high) {
        this.low = low;
        this.high = high;
    }

    /** Whether it compares two values that are made from columns and constants by exact arithmetic alone. */
    static boolean canCompare(Expression condition) {
        return condition instanceof Call call
                && call.function().declaration().implementation() == Implementation.Kernel.COMPARISON
                && call.arguments().stream().allMatch(Enclosures::canEnclose);
    }

    private static boolean canEnclose(Expression value) {
        if (!(value instanceof Call call) || !Casts.isExact(value.type())) {
            return Casts.isExact(value.type());
        }
        List<Expression> operands = call.arguments();
        if (call.function() == Function.CASE) {
            return operands.size() == 3
                    && canCompare(operands.getFirst())
                    && canEnclose(operands.get(1))
                    && canEnclose(operands.get(2));
        }
        IntStream scales = operands.stream().mapToInt(operand -> operand.type().scale());
        boolean isNumeric = call.type().isNumeric();
        boolean readsNumerics =
                operands.stream().anyMatch(operand -> operand.type().isNumeric());
        boolean keepsDigits = switch (call.function()) {
            case ADD, SUBTRACT, ABS, CAST ->
                isNumeric
                        || (!readsNumerics
                                && scales.allMatch(scale -> scale <= call.type().scale()));
            case MULTIPLY ->
                isNumeric || (!readsNumerics && scales.sum() <= call.type().scale());
            case DIVIDE, ORDERLY_DIVIDE -> isNumeric;
            default -> false;
        };
        return keepsDigits && operands.stream().allMatch(Enclosures::canEnclose);
    }

    /** For each row, 1 if the comparison is surely true, 0 if it is surely false, and otherwise -1. */
    static long[] compare(Call comparison, ActiveRows input) {
        Enclosures left = of(comparison.arguments().getFirst(), input);
        Enclosures right = of(comparison.arguments().getLast(), input);
        int accepted = ComparisonEvaluator.accepted(comparison.function());
        long ifBelow = (accepted & ComparisonEvaluator.BELOW) == 0 ? 0 : 1;
        long ifAbove = (accepted & ComparisonEvaluator.ABOVE) == 0 ? 0 : 1;
        long[] truths = input.newLongs();
        for (int row = 0; row < input.size(); row++) {
            truths[row] = left.high[row] < right.low[row] ? ifBelow : left.low[row] > right.high[row] ? ifAbove : -1;
        }
        return truths;
    }

    private static Enclosures of(Expression value, ActiveRows input) {
        Enclosures rough = switch (value) {
            case Reference column -> near(doubles(input.column(column.column()), value.type()));
            case Literal constant -> {
                double[] all = new double[input.size()];
                Arrays.fill(
                        all,
                        constant.value() == null
                                ? Double.NaN
                                : Numerics.number(constant.value(), value.type())
                                        .doubleValue());
                yield near(all);
            }
            case Call call when call.function() == Function.CASE -> chosen(call.arguments(), input);
            case Call call -> {
                Enclosures first = of(call.arguments().getFirst(), input);
                first.apply(
                        call.function(),
                        call.arguments().size() == 1
                                ? first
                                : of(call.arguments().get(1), input));
                yield first;
            }
        };
        rough.widen(limit(value.type()));
        return rough;
    }

    private static Enclosures near(double[] values) {
        return new Enclosures(values, values.clone());
    }

    private static double[] doubles(Vector numbers, Type type) {
        double unit = Math.pow(10, -type.scale());
        long[] unscaled = Exact.longs(numbers);
        double[] values = new double[numbers.size()];
        for (int row = 0; row < values.length; row++) {
            if (numbers.isNull(row)) {
                values[row] = Double.NaN;
            } else if (numbers instanceof TextVector packed) {
                values[row] = Numerics.roughly(packed.dictionary(), packed.codes()[row]);
            } else {
                values[row] = unscaled == null ? Double.NaN : (double) unscaled[row] * unit;
            }
        }
        return values;
    }

    private static Enclosures chosen(List<Expression> choice, ActiveRows input) {
        long[] truths = compare((Call) choice.getFirst(), input);
        Enclosures result = of(choice.get(1), input);
        Enclosures otherwise = of(choice.get(2), input);
        for (int row = 0; row < input.size(); row++) {
            if (truths[row] != 1) {
                result.low[row] = truths[row] == 0 ? otherwise.low[row] : Double.NaN;
                result.high[row] = otherwise.high[row];
            }
        }
        return result;
    }

    /** Math's min and max give NaN if either argument is, so what is unknown stays so. */
    private void apply(Function function, Enclosures other) {
        for (int row = 0; row < low.length; row++) {
            double least = other.low[row];
            double most = other.high[row];
            switch (function) {
                case ADD -> set(row, low[row] + least, high[row] + most);
                case SUBTRACT -> set(row, low[row] - most, high[row] - least);
                case ABS -> set(row, Math.max(0, Math.max(least, -most)), Math.max(-least, most));
                case MULTIPLY -> multiply(row, least, most);
                case DIVIDE, ORDERLY_DIVIDE -> multiply(row, least > 0 || most < 0 ? 1 / most : Double.NaN, 1 / least);
                case CAST -> {}
                default -> throw new IllegalArgumentException("Not exact arithmetic: " + function);
            }
        }
    }

    private void multiply(int row, double least, double most) {
        double first = low[row] * least;
        double second = low[row] * most;
        double third = high[row] * least;
        double fourth = high[row] * most;
        set(
                row,
                Math.min(Math.min(first, second), Math.min(third, fourth)),
                Math.max(Math.max(first, second), Math.max(third, fourth)));
    }

    /** Allows for rounding, and forgets whatever comes near to overflowing. */
    private void widen(double limit) {
        for (int row = 0; row < low.length; row++) {
            double size = Math.max(-low[row], high[row]);
            double slack = size < limit ? size * RELATIVE_SLACK + ABSOLUTE_SLACK : Double.NaN;
            set(row, low[row] - slack, high[row] + slack);
        }
    }

    private static double limit(Type type) {
        if (type.isNumeric()) {
            return LARGEST;
        }
        return (type.isInteger() ? (double) Exact.greatest(type) : Math.pow(10, type.wholeDigits())) / 2;
    }

    private void set(int row, double least, double most) {
        low[row] = least;
        high[row] = most;
    }
}
