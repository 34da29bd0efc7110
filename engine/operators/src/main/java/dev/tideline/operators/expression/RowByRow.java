package dev.tideline.operators.expression;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.PassingValues;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.function.Arguments;
import dev.tideline.plan.function.CallLimits;
import dev.tideline.plan.function.Implementation.Body;
import dev.tideline.plan.function.Implementation.OfValues;
import java.util.List;

/** A function that is worked out for one row at a time. For what is rare, or costly anyway. */
final class RowByRow extends Evaluator {
    /** The arguments as strings, and a value as long as they are, both as a string and encoded. Other values take none. */
    private static final int COPIES_OF_TEXT = 3;

    private final Type type;
    private final List<Type> argumentTypes;
    private final List<Evaluator> arguments;
    private final OfValues body;
    private final boolean seesNulls;

    /** It is NULL if any argument is. */
    RowByRow(Type type, List<Evaluator> arguments, Body body) {
        this(type, List.of(), arguments, in -> body.apply(boxed(in)), false);
    }

    private RowByRow(Type type, List<Type> argumentTypes, List<Evaluator> arguments, OfValues body, boolean seesNulls) {
        this.type = type;
        this.argumentTypes = argumentTypes;
        this.arguments = arguments;
        this.body = body;
        this.seesNulls = seesNulls;
    }

    static RowByRow of(Call call, List<Evaluator> arguments, OfValues body, boolean seesNulls) {
        return new RowByRow(
                call.type(), call.arguments().stream().map(Expression::type).toList(), arguments, body, seesNulls);
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return apply(evaluateAll(arguments, input));
    }

    static Vector apply(Type type, Body body, Vector... vectors) {
        return new RowByRow(type, List.of(), body).apply(vectors);
    }

    private Vector apply(Vector[] vectors) {
        VectorBuilder result = new VectorBuilder(type);
        Arguments in = new Arguments(vectors, argumentTypes, type);
        int rows = vectors[0].size();
        long characters = 0;
        int copies = type.layout() == Type.Layout.TEXT ? COPIES_OF_TEXT : 1;
        RowPace pace = new RowPace();
        for (int row = 0; row < rows; row++) {
            boolean anyNull = false;
            long bytes = 0;
            int longest = 0;
            for (Vector vector : vectors) {
                if (vector.isNull(row)) {
                    anyNull = true;
                } else if (vector instanceof TextVector text) {
                    int length = text.dictionary().length(text.codes()[row]);
                    bytes += length;
                    longest = Math.max(longest, length);
                }
            }
            if (anyNull && !seesNulls) {
                result.addNull();
                continue;
            }
            in.moveTo(row);
            Object value = copies * bytes < PassingValues.unclaimedBytes()
                    ? compute(in, longest)
                    : computeLong(in, longest, copies * bytes);
            characters += length(value);
            BatchTooLargeException.check(characters, rows);
            result.add(value);
            pace.advance(bytes + length(value));
        }
        return result.build();
    }

    /**
     * A few threads that each copied megabytes at once would use up the heap's reserve between two checks, so this waits
     * for room before it makes any copy. The result asks for its own room, and by then the strings are garbage.
     */
    private Object computeLong(Arguments in, int longest, long copiedBytes) {
        return Headroom.callSlow(copiedBytes, () -> {
            Object computed = compute(in, longest);
            return computed instanceof String text ? Utf8Span.of(text) : computed;
        });
    }

    private Object compute(Arguments in, int longestArgument) {
        Object value = body.apply(in);
        CallLimits.checkGrowth(length(value) - longestArgument);
        return value;
    }

    private static Object[] boxed(Arguments in) {
        Object[] values = new Object[in.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = in.orNull(index);
        }
        return values;
    }

    private static int length(Object value) {
        return value instanceof Utf8Span bytes ? bytes.length() : value instanceof String text ? text.length() : 0;
    }
}
