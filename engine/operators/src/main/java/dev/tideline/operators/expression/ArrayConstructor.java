package dev.tideline.operators.expression;

import dev.tideline.columns.PackedElements;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.CallLimits;
import java.util.List;

/** {@code ARRAY[a, b]}, and the {@code ARRAY[value]} that {@code array_agg} makes of each row. */
final class ArrayConstructor extends Evaluator {
    /** Of an element that is no text. */
    private static final int MOST_BYTES = 25;

    private static final int MOST_ELEMENTS = 64;

    private final List<Evaluator> elements;

    ArrayConstructor(List<Evaluator> elements) {
        this.elements = elements;
    }

    static boolean suits(Call call) {
        return call.function() == Function.ARRAY_OF
                && !call.arguments().isEmpty()
                && call.arguments().size() <= MOST_ELEMENTS;
    }

    @Override
    TextVector evaluate(ActiveRows input) {
        Vector[] values = evaluateAll(elements, input);
        long bytes = 0;
        long mostOfOne = 0;
        for (Vector column : values) {
            long its = column instanceof TextVector texts ? texts.writtenOutBytes() : 0;
            bytes += its;
            mostOfOne = Math.max(mostOfOne, its);
        }
        if (values.length > 1) {
            bytes += (long) MOST_BYTES * values.length * input.size();
            // Each row is judged by itself, once it stands alone.
            if (CallLimits.isTooMuchGrowth(bytes - (input.size() == 1 ? mostOfOne : 0))) {
                BatchTooLargeException.check(Long.MAX_VALUE, input.size());
                CallLimits.checkGrowth(bytes - mostOfOne);
            }
        }
        BatchTooLargeException.check(bytes, input.size());
        return PackedElements.eachAsArray(values);
    }
}
