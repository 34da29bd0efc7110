package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/** A function of boxed values that is NULL if any argument is. For what is rare, or costly anyway. */
final class RowByRow extends Evaluator {
    interface Body {
        Object apply(Object[] arguments);
    }

    private final Type type;
    private final List<Evaluator> arguments;
    private final Body body;

    RowByRow(Type type, List<Evaluator> arguments, Body body) {
        this.type = type;
        this.arguments = arguments;
        this.body = body;
    }

    @Override
    Vector evaluate(Selection input) {
        Vector[] vectors = new Vector[arguments.size()];
        Arrays.setAll(vectors, index -> arguments.get(index).evaluate(input));
        return apply(type, body, vectors);
    }

    static Vector apply(Type type, Body body, Vector... vectors) {
        VectorBuilder result = new VectorBuilder(type);
        Object[] values = new Object[vectors.length];
        for (int row = 0; row < vectors[0].size(); row++) {
            boolean anyNull = false;
            for (int index = 0; index < vectors.length; index++) {
                values[index] = vectors[index].get(row);
                anyNull |= values[index] == null;
            }
            result.add(anyNull ? null : body.apply(values));
        }
        return result.build();
    }
}
