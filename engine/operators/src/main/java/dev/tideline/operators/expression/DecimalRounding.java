package dev.tideline.operators.expression;

import dev.tideline.columns.FixedPointMath;
import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.function.Implementation.Body;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rounds decimals to a constant number of digits, without boxing them unless they are very large or very fine. */
final class DecimalRounding extends Evaluator {
    private static final int MOST_DROPPED_DIGITS = 15;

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
        LongVector quick = vectors[0] instanceof LongVector longs ? inLongs(longs, input) : null;
        if (quick != null) {
            return quick;
        }
        FixedPoints numbers =
                FixedPoints.of(vectors[0], call.arguments().getFirst().type());
        FixedPoints rounded = numbers == null ? null : FixedPointMath.round(numbers, digits, mode);
        Vector result = Exact.vector(rounded, vectors[0].nulls(), call.type());
        return result != null ? result : RowByRow.apply(call.type(), definition, vectors);
    }

    /** Null unless digits are dropped, and every result surely fits its type and a long. */
    private @Nullable LongVector inLongs(LongVector numbers, ActiveRows input) {
        Type to = call.type();
        int dropped = call.arguments().getFirst().type().scale() - digits;
        if (to.kind() != Type.Kind.DECIMAL
                || to.layout() != Type.Layout.LONG
                || dropped <= 0
                || dropped > MOST_DROPPED_DIGITS
                || to.scale() < digits) {
            return null;
        }
        int size = input.size();
        long[] values = numbers.values();
        long unit = Math.powExact(10L, dropped);
        long factor = Math.powExact(10L, to.scale() - digits);
        long magnitude = LongArithmetic.magnitude(values, size);
        if (magnitude > Long.MAX_VALUE / 2 || magnitude / unit + 2 >= Math.powExact(10L, to.precision()) / factor) {
            return null;
        }
        // Each mode is rounding down, once so much has been added.
        long ifPositive = mode == RoundingMode.HALF_UP ? unit / 2 : mode == RoundingMode.CEILING ? unit - 1 : 0;
        long ifNegative = mode == RoundingMode.HALF_UP ? unit / 2 - 1 : mode == RoundingMode.FLOOR ? 0 : unit - 1;
        long[] result = input.newLongs();
        for (int row = 0; row < size; row++) {
            result[row] = values[row] + ifPositive + ((ifNegative - ifPositive) & (values[row] >> 63));
        }
        LongArithmetic.floorDivide(result, unit, result, size);
        for (int row = 0; factor > 1 && row < size; row++) {
            result[row] *= factor;
        }
        return new LongVector(result, numbers.nulls(), size);
    }
}
