package dev.tideline.operators.expression;

import dev.tideline.columns.PackedElements;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;

/** {@code ARRAY[value]}, which {@code array_agg} makes of each row. */
final class LoneElements extends Evaluator {
    private final Evaluator element;

    LoneElements(Evaluator element) {
        this.element = element;
    }

    static boolean suits(Call call) {
        return call.function() == Function.ARRAY_OF && call.arguments().size() == 1;
    }

    @Override
    TextVector evaluate(ActiveRows input) {
        Vector values = element.evaluate(input);
        if (values instanceof TextVector texts) {
            long bytes = 0;
            for (int row = 0; row < texts.size(); row++) {
                bytes += texts.dictionary().length(texts.codes()[row]);
            }
            BatchTooLargeException.check(bytes, texts.size());
        }
        return PackedElements.eachAsArray(values);
    }
}
