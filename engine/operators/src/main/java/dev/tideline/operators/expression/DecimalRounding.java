package dev.tideline.operators.expression;

import dev.tideline.columns.FixedPointMath;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.function.Implementation.Body;
import java.math.RoundingMode;
import java.util.List;

/** Rounds decimals to a constant number of digits, without boxing them unless they are very large or very fine. */
final class DecimalRounding extends Evaluator {
    private final Call call;
    private final List<Evaluator> arguments;
    private final int digits;
    private final RoundingMode mode;
    private final Body definition;

    DecimalRounding(Call call, List<Evaluator> arguments, int digits, RoundingMode mode, Body definition) {
        this.call = call;
        this.arguments = arguments;
        this.digits = digits;
        this.mode = mode;
        this.definition = definition;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector[] vectors = evaluateAll(arguments, input);
        FixedPoints numbers =
                FixedPoints.of(vectors[0], call.arguments().getFirst().type());
        FixedPoints rounded = numbers == null ? null : FixedPointMath.round(numbers, digits, mode);
        Vector result = Exact.vector(rounded, vectors[0].nulls(), call.type());
        return result != null ? result : RowByRow.apply(call.type(), definition, vectors);
    }
}
