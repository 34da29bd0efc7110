package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.List;

/** A function of boxed values that is NULL if any argument is. For what is rare, or costly anyway. */
final class RowByRow extends Evaluator {
    interface Body {
        Object apply(Object[] arguments);
    }

    private static final int MOST_ADDED_CHARACTERS = 1 << 22;

    private final Type type;
    private final List<Evaluator> arguments;
    private final Body body;

    RowByRow(Type type, List<Evaluator> arguments, Body body) {
        this.type = type;
        this.arguments = arguments;
        this.body = body;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return apply(type, body, evaluateAll(arguments, input));
    }

    static Vector apply(Type type, Body body, Vector... vectors) {
        VectorBuilder result = new VectorBuilder(type);
        Object[] values = new Object[vectors.length];
        long characters = 0;
        for (int row = 0; row < vectors[0].size(); row++) {
            Cancellation.check();
            boolean anyNull = false;
            int longest = 0;
            for (int index = 0; index < vectors.length; index++) {
                values[index] = vectors[index].get(row);
                anyNull |= values[index] == null;
                longest = Math.max(longest, length(values[index]));
            }
            Object value = anyNull ? null : body.apply(values);
            checkGrowth(length(value) - longest);
            characters += length(value);
            BatchTooLargeException.check(characters, vectors[0].size());
            result.add(value);
        }
        return result.build();
    }

    static void checkGrowth(long addedCharacters) {
        if (addedCharacters > MOST_ADDED_CHARACTERS) {
            throw new ValueTooLargeException(
                    "A function may add at most %,d characters to a text.".formatted(MOST_ADDED_CHARACTERS));
        }
    }

    private static int length(Object value) {
        return value instanceof String text ? text.length() : 0;
    }
}
