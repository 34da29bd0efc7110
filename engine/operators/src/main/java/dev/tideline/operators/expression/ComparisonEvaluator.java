package dev.tideline.operators.expression;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;

/** Compares two values of one type. */
final class ComparisonEvaluator extends Evaluator {
    /** The outcomes of a comparison, as bits. */
    static final int BELOW = 1;

    static final int SAME = 2;
    static final int ABOVE = 4;

    private final int accepted;
    private final boolean nullsMatch;
    private final Evaluator left;
    private final Evaluator right;

    private ComparisonEvaluator(int accepted, boolean nullsMatch, Evaluator left, Evaluator right) {
        this.accepted = accepted;
        this.nullsMatch = nullsMatch;
        this.left = left;
        this.right = right;
    }

    static int accepted(Function comparison) {
        return switch (comparison) {
            case LESS -> BELOW;
            case LESS_OR_EQUAL -> BELOW | SAME;
            case GREATER -> ABOVE;
            case GREATER_OR_EQUAL -> ABOVE | SAME;
            case NOT_EQUAL -> BELOW | ABOVE;
            default -> SAME;
        };
    }

    static Evaluator of(Call call, Evaluator left, Evaluator right) {
        int accepted = accepted(call.function());
        boolean nullsMatch = call.function() == Function.NOT_DISTINCT;
        if (!nullsMatch && call.arguments().get(1) instanceof Literal literal && Threshold.handles(literal.value())) {
            return new Threshold(accepted, left, (Number) literal.value());
        }
        return new ComparisonEvaluator(accepted, nullsMatch, left, right);
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        Vector first = left.evaluate(input);
        Vector second = right.evaluate(input);
        long[] result = compare(first, second, input.newLongs(), size);
        boolean[] nulls = Masks.either(first.nulls(), second.nulls(), size);
        if (!nullsMatch || nulls == null) {
            return new LongVector(result, nulls, size);
        }
        for (int i = 0; i < size; i++) {
            if (nulls[i]) {
                result[i] = first.isNull(i) == second.isNull(i) ? 1 : 0;
            }
        }
        return new LongVector(result, null, size);
    }

    private long[] compare(Vector first, Vector second, long[] result, int size) {
        switch (first) {
            case LongVector vector -> compare(vector.values(), ((LongVector) second).values(), result, size);
            case DoubleVector vector -> {
                double[] these = vector.values();
                double[] those = ((DoubleVector) second).values();
                for (int i = 0; i < size; i++) {
                    result[i] = accepts(Values.compare(these[i], those[i]));
                }
            }
            case WideVector vector -> compare(vector, (WideVector) second, result, size);
            case TextVector vector
            when right instanceof Constant && size > 0 -> compare(vector, Utf8Span.of(second, 0), result, size);
            case TextVector vector -> {
                TextVector other = (TextVector) second;
                for (int i = 0; i < size; i++) {
                    result[i] = accepts(
                            vector.dictionary().compare(vector.codes()[i], other.dictionary(), other.codes()[i]));
                }
            }
        }
        return result;
    }

    /** By arithmetic alone, so that several rows are done at a time. */
    private void compare(long[] these, long[] those, long[] result, int size) {
        long ifBelow = accepts(-1);
        long ifSame = accepts(0);
        long ifAbove = accepts(1);
        for (int i = 0; i < size; i++) {
            long left = these[i];
            long right = those[i];
            long difference = left - right;
            long below = (difference ^ (left ^ right) & (difference ^ left)) >>> 63;
            long same = ((difference - 1) & ~difference) >>> 63;
            result[i] = ifAbove ^ below & (ifBelow ^ ifAbove) ^ same & (ifSame ^ ifAbove);
        }
    }

    private void compare(WideVector these, WideVector those, long[] result, int size) {
        long[] high = these.high();
        long[] low = these.low();
        long[] otherHigh = those.high();
        long[] otherLow = those.low();
        compare(high, otherHigh, result, size);
        long ties = 0;
        for (int i = 0; i < size; i++) {
            ties |= ((high[i] ^ otherHigh[i]) - 1) & ~(high[i] ^ otherHigh[i]);
        }
        if (ties >= 0) {
            return;
        }
        for (int i = 0; i < size; i++) {
            if (high[i] == otherHigh[i]) {
                result[i] = accepts(Long.compareUnsigned(low[i], otherLow[i]));
            }
        }
    }

    private void compare(TextVector texts, Utf8Span constant, long[] result, int size) {
        byte[] bytes = texts.dictionary().bytes();
        int[] offsets = texts.dictionary().offsets();
        int[] codes = texts.codes();
        long head = ShortStrings.head(constant.bytes(), constant.from(), constant.to());
        for (int i = 0; i < size; i++) {
            int from = offsets[codes[i]];
            int to = offsets[codes[i] + 1];
            int order = Long.compareUnsigned(ShortStrings.head(bytes, from, to), head);
            if (!ShortStrings.isWhole(head) && order == 0) {
                order = ShortStrings.compare(bytes, from, to, constant.bytes(), constant.from(), constant.to());
            }
            result[i] = accepts(order);
        }
    }

    private int accepts(int order) {
        return accepted >> (Integer.signum(order) + 1) & 1;
    }
}
