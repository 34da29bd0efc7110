package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.util.function.LongUnaryOperator;

/** A function from long to long. It remembers its last argument, since times arrive in runs. */
final class LongMapping extends Evaluator {
    private final Evaluator operand;
    private final LongUnaryOperator function;

    LongMapping(Evaluator operand, LongUnaryOperator function) {
        this.operand = operand;
        this.function = function;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        LongVector source = (LongVector) operand.evaluate(input);
        long[] values = source.values();
        boolean[] nulls = source.nulls();
        long[] result = new long[input.size()];
        int last = -1;
        for (int i = 0; i < result.length; i++) {
            if (!Masks.isSet(nulls, i)) {
                result[i] = last >= 0 && values[last] == values[i] ? result[last] : function.applyAsLong(values[i]);
                last = i;
            }
        }
        return new LongVector(result, nulls, result.length);
    }
}
