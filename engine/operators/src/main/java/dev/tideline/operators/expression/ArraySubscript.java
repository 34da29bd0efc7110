package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PackedElements;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.List;

/** {@code array[index]}. */
final class ArraySubscript extends Evaluator {
    private final Type.Layout layout;
    private final List<Evaluator> arguments;

    ArraySubscript(Type element, List<Evaluator> arguments) {
        this.layout = element.layout();
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector[] in = evaluateAll(arguments, input);
        TextVector arrays = (TextVector) in[0];
        long[] indexes = ((LongVector) in[1]).values();
        boolean[] nulls = Masks.either(arrays.nulls(), in[1].nulls(), input.size());
        byte[] bytes = arrays.dictionary().bytes();
        int[] offsets = arrays.dictionary().offsets();
        int[] codes = arrays.codes();
        PackedElements elements = new PackedElements(layout, input.size(), input.scratchpad());
        elements.prefetch(arrays);
        RowPace pace = new RowPace();
        for (int row = 0; row < input.size(); row++) {
            int at = offsets[codes[row]];
            int end = Masks.isSet(nulls, row) || indexes[row] < 1 ? at : offsets[codes[row] + 1];
            if (pace.advanceIfLong(end - at)) {
                BatchTooLargeException.check(elements.textBytes(), input.size());
            }
            for (long left = indexes[row]; left > 1 && at < end; left--) {
                at = PackedArray.next(bytes, at);
            }
            if (at < end) {
                elements.add(bytes, at);
            } else {
                elements.addNull();
            }
        }
        BatchTooLargeException.check(elements.textBytes(), input.size());
        return elements.build();
    }
}
