package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.List;

/** Converts arrays element by element. */
final class ArrayCast extends Evaluator {
    private final Type from;
    private final Evaluator operand;
    private final Evaluator conversion;

    ArrayCast(Type from, Type to, Evaluator operand) {
        this.from = from.element();
        this.operand = operand;
        this.conversion = CastEvaluators.of(from.element(), to.element(), new ColumnValue(0));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector arrays = operand.evaluate(input);
        VectorBuilder elements = new VectorBuilder(from);
        int[] ends = new int[input.size()];
        long bytes = 0;
        for (int row = 0; row < ends.length; row++) {
            Utf8Span array = arrays.isNull(row) ? PackedArray.EMPTY : Utf8Span.of(arrays, row);
            bytes += (long) Long.BYTES * array.length();
            BatchTooLargeException.check(bytes, ends.length);
            for (int at = array.from(); at < array.to(); ) {
                at = PackedArray.read(array.bytes(), at, from.layout(), elements);
            }
            ends[row] = elements.size();
        }
        if (elements.size() == 0) {
            return arrays;
        }
        Vector all = elements.build();
        VectorBuilder result = new VectorBuilder(Type.TEXT);
        for (int row = 0, first = 0; row < ends.length; first = ends[row++]) {
            result.add(arrays.isNull(row) ? null : converted(all, first, ends[row]));
        }
        return result.build();
    }

    /** Evaluators take no more than a batch at a time. */
    private Utf8Span converted(Vector elements, int first, int end) {
        ByteBuilder out = new ByteBuilder();
        Batch all = new Batch(elements.size(), List.of(elements));
        for (int at = first; at < end; at += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, end - at);
            out.add(PackedArray.of(conversion.evaluate(Batches.slice(all, at, count)), 0, count));
        }
        return out.span();
    }
}
