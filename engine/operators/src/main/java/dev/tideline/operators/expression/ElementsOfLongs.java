package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.List;

/** A subscript, or {@code ANY}, of an array whose elements are held in longs. It boxes nothing. */
final class ElementsOfLongs extends Evaluator {
    private final boolean isAny;
    private final List<Evaluator> arguments;

    ElementsOfLongs(Call call, List<Evaluator> arguments) {
        this.isAny = call.function() == Function.ANY_ELEMENT;
        this.arguments = arguments;
    }

    static boolean suits(Call call) {
        if (call.function() == Function.ANY_ELEMENT) {
            Type element = call.arguments().getFirst().type();
            return element.layout() == Type.Layout.LONG && element.isItsOwnKey();
        }
        return call.function() == Function.ARRAY_ELEMENT && call.type().layout() == Type.Layout.LONG;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector[] in = evaluateAll(arguments, input);
        Vector arrays = in[isAny ? 1 : 0];
        LongVector given = (LongVector) in[isAny ? 0 : 1];
        long[] values = new long[input.size()];
        boolean[] nulls = new boolean[input.size()];
        RowPace pace = new RowPace();
        for (int row = 0; row < values.length; row++) {
            if (arrays.isNull(row)) {
                nulls[row] = true;
                continue;
            }
            Utf8Span array = Utf8Span.of(arrays, row);
            pace.advance(array.length());
            long number = given.values()[row];
            if (given.isNull(row)) {
                nulls[row] = !isAny || array.length() > 0;
            } else if (isAny) {
                int verdict = any(number, array, ((LongVector) in[2]).values()[row]);
                values[row] = Math.max(0, verdict);
                nulls[row] = verdict < 0;
            } else {
                int at = number < 1 ? array.to() : PackedArray.skip(array, number - 1);
                nulls[row] = at == array.to() || PackedArray.isNull(array.bytes(), at);
                values[row] = nulls[row] ? 0 : PackedArray.readLong(array.bytes(), at);
            }
        }
        return new LongVector(values, nulls, values.length);
    }

    /** One, zero, or negative for NULL. The outcomes that count have a bit each: less, equal and greater. */
    private static int any(long value, Utf8Span array, long outcomes) {
        byte[] bytes = array.bytes();
        int verdict = 0;
        for (int at = array.from(); at < array.to(); at = PackedArray.next(bytes, at)) {
            if (PackedArray.isNull(bytes, at)) {
                verdict = -1;
                continue;
            }
            long element = PackedArray.readLong(bytes, at);
            if ((outcomes & (value < element ? 1 : value == element ? 2 : 4)) != 0) {
                return 1;
            }
        }
        return verdict;
    }
}
