package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.List;

/** GREATEST or LEAST, which skip NULLs. */
final class GreatestOrLeast extends Evaluator {
    private final int direction;
    private final Type type;
    private final List<Evaluator> arguments;

    GreatestOrLeast(Call call, List<Evaluator> arguments) {
        this.direction = call.function() == Function.GREATEST ? 1 : -1;
        this.type = call.type();
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        List<Vector> candidates = List.of(evaluateAll(arguments, input));
        VectorBuilder result = new VectorBuilder(type);
        for (int row = 0; row < input.size(); row++) {
            Object best = null;
            for (Vector candidate : candidates) {
                Object value = candidate.get(row);
                if (best == null || value != null && Integer.signum(Values.compare(value, best)) == direction) {
                    best = value;
                }
            }
            result.add(best);
        }
        return result.build();
    }
}
