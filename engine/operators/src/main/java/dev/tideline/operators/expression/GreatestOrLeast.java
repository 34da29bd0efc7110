package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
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
        if (candidates.stream().allMatch(each -> each instanceof LongVector && each.nulls() == null)) {
            return ofLongs(candidates, input.newLongs(), input.size());
        }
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

    private Vector ofLongs(List<Vector> candidates, long[] best, int size) {
        System.arraycopy(((LongVector) candidates.getFirst()).values(), 0, best, 0, size);
        // The least value has the greatest complement.
        long flip = direction >> 1;
        for (Vector candidate : candidates.subList(1, candidates.size())) {
            long[] values = ((LongVector) candidate).values();
            for (int row = 0; row < size; row++) {
                best[row] = Math.max(best[row] ^ flip, values[row] ^ flip) ^ flip;
            }
        }
        return new LongVector(best, null, size);
    }
}
