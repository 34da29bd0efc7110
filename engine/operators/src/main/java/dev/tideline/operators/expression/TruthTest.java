package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Function;
import java.util.Arrays;

/** NOT, IS NULL, IS NOT NULL and IS TRUE. */
final class TruthTest extends Evaluator {
    private final Function function;
    private final Evaluator operand;

    TruthTest(Function function, Evaluator operand) {
        this.function = function;
        this.operand = operand;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        if (function == Function.IS_TRUE) {
            int[] positions = new int[size];
            return Masks.trueAt(positions, operand.select(input, positions), null, size);
        }
        Vector value = operand.evaluate(input);
        long[] result = input.newLongs();
        if (function == Function.NOT) {
            long[] truth = ((LongVector) value).values();
            for (int i = 0; i < size; i++) {
                result[i] = truth[i] ^ 1;
            }
            return new LongVector(result, value.nulls(), size);
        }
        long ofValue = function == Function.IS_NULL ? 0 : 1;
        boolean[] nulls = value.nulls();
        if (nulls == null) {
            Arrays.fill(result, 0, size, ofValue);
        } else {
            for (int i = 0; i < size; i++) {
                result[i] = (nulls[i] ? 1 : 0) ^ ofValue;
            }
        }
        return new LongVector(result, null, size);
    }
}
