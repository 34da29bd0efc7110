package dev.tideline.operators.expression;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;

/** Compares a number with a constant: the commonest condition, so its loops have no branches. */
final class Threshold extends Evaluator {
    /** Every test is {@code <}, {@code <=} or {@code =}, perhaps inverted. That also ranks NaN above all else. */
    private final int test;

    private final int inverted;
    private final Evaluator operand;
    private final Number constant;

    Threshold(int accepted, Evaluator operand, Number constant) {
        this.inverted = (accepted & ComparisonEvaluator.ABOVE) == 0 ? 0 : 1;
        this.test = inverted == 0 ? accepted : ~accepted & (ComparisonEvaluator.BELOW | ComparisonEvaluator.SAME);
        this.operand = operand;
        this.constant = constant;
    }

    static boolean handles(Object constant) {
        return constant instanceof Long || constant instanceof Double number && !number.isNaN();
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector values = operand.evaluate(input);
        int[] positions = new int[input.size()];
        return Masks.trueAt(positions, find(values, positions), values.nulls(), input.size());
    }

    @Override
    int select(ActiveRows input, int[] positions) {
        Vector values = operand.evaluate(input);
        return Masks.dropNulls(positions, find(values, positions), values.nulls());
    }

    private int find(Vector values, int[] positions) {
        return values instanceof LongVector longs
                ? find(longs.values(), longs.size(), positions)
                : find(((DoubleVector) values).values(), values.size(), positions);
    }

    private int find(long[] values, int size, int[] positions) {
        long bound = constant.longValue();
        int orBelow = test & ComparisonEvaluator.BELOW;
        int orSame = test >> 1;
        int count = 0;
        for (int i = 0; i < size; i++) {
            positions[count] = i;
            count += passes(values[i], bound, orBelow, orSame) ^ inverted;
        }
        return count;
    }

    private int find(double[] values, int size, int[] positions) {
        long bound = inOrder(constant.doubleValue());
        int orBelow = test & ComparisonEvaluator.BELOW;
        int orSame = test >> 1;
        int count = 0;
        for (int i = 0; i < size; i++) {
            positions[count] = i;
            count += passes(inOrder(values[i]), bound, orBelow, orSame) ^ inverted;
        }
        return count;
    }

    /** By arithmetic alone. The compiler makes a branch of a comparison that has so far gone mostly one way. */
    private static int passes(long value, long bound, int orBelow, int orSame) {
        long difference = value - bound;
        int below = (int) ((difference ^ ((value ^ bound) & (difference ^ value))) >>> 63);
        int same = (int) (((difference - 1) & ~difference) >>> 63);
        return (below & orBelow) | (same & orSame);
    }

    /** The two zeros are one, and NaN is above all else. */
    private static long inOrder(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits ^ (bits >> 63 >>> 1);
    }
}
