package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.function.Arguments;
import dev.tideline.plan.function.CallLimits;
import dev.tideline.plan.function.Implementation;
import dev.tideline.plan.function.Implementation.Body;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A function of boxed values that is NULL if any argument is. For what is rare, or costly anyway. */
final class RowByRow extends Evaluator {
    /** The arguments as strings, and a value as long as they are, both as a string and encoded. Other values take none. */
    private static final int COPIES_OF_TEXT = 3;

    private final Type type;
    private final List<Evaluator> arguments;
    private final Body body;

    RowByRow(Type type, List<Evaluator> arguments, Body body) {
        this.type = type;
        this.arguments = arguments;
        this.body = body;
    }

    static RowByRow of(Call call, List<Evaluator> arguments, Implementation.OfValues body) {
        List<Type> types = call.arguments().stream().map(Expression::type).toList();
        return new RowByRow(
                call.type(), arguments, values -> body.apply(new Arguments(Arrays.asList(values), types, call.type())));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return apply(type, body, evaluateAll(arguments, input));
    }

    static Vector apply(Type type, Body body, Vector... vectors) {
        VectorBuilder result = new VectorBuilder(type);
        Object[] values = new Object[vectors.length];
        long characters = 0;
        int copies = type.layout() == Type.Layout.TEXT ? COPIES_OF_TEXT : 1;
        for (int row = 0; row < vectors[0].size(); row++) {
            Cancellation.check();
            long copiedBytes = copies * textBytes(vectors, row);
            if (copiedBytes < Headroom.LARGE_BYTES) {
                Object value = compute(body, vectors, row, values);
                characters += length(value);
                BatchTooLargeException.check(characters, vectors[0].size());
                result.add(value);
            } else {
                characters += addLongRow(body, vectors, row, copiedBytes, result);
                BatchTooLargeException.check(characters, vectors[0].size());
            }
        }
        return result.build();
    }

    /**
     * A few threads that each copied megabytes at once would use up the heap's reserve between two checks, so this waits
     * for room before it makes any copy. Returns the length of the value.
     */
    private static int addLongRow(Body body, Vector[] vectors, int row, long copiedBytes, VectorBuilder result) {
        record EncodedText(byte[] bytes, int characters) {}
        Object value = Headroom.callSlow(copiedBytes, () -> {
            Object computed = compute(body, vectors, row, new Object[vectors.length]);
            return computed instanceof String text
                    ? new EncodedText(text.getBytes(StandardCharsets.UTF_8), text.length())
                    : computed;
        });
        // The result asks for its own room, and by now the strings are garbage.
        if (value instanceof EncodedText(byte[] bytes, int characters)) {
            result.addText(bytes, 0, bytes.length);
            return characters;
        }
        result.add(value);
        return 0;
    }

    /** @param values is filled with the row's arguments */
    private static Object compute(Body body, Vector[] vectors, int row, Object[] values) {
        boolean anyNull = false;
        int longest = 0;
        for (int index = 0; index < vectors.length; index++) {
            values[index] = vectors[index].get(row);
            anyNull |= values[index] == null;
            longest = Math.max(longest, length(values[index]));
        }
        Object value = anyNull ? null : body.apply(values);
        CallLimits.checkGrowth(length(value) - longest);
        return value;
    }

    private static long textBytes(Vector[] vectors, int row) {
        long bytes = 0;
        for (Vector vector : vectors) {
            if (vector instanceof TextVector text && !text.isNull(row)) {
                bytes += text.dictionary().length(text.codes()[row]);
            }
        }
        return bytes;
    }

    private static int length(Object value) {
        return value instanceof String text ? text.length() : 0;
    }
}
