package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.EnumSet;
import java.util.Set;

/**
 * A test such as {@code total > 1.2 * average} seldom needs the product's last digits, which take a microsecond to find.
 * {@link Enclosures} settle most rows in doubles. Near ties, NULLs and errors are left to the exact comparison.
 */
final class RoughComparison extends Evaluator {
    private static final Set<Function> DEAR =
            EnumSet.of(Function.MULTIPLY, Function.DIVIDE, Function.ORDERLY_DIVIDE, Function.ABS);

    private final Call comparison;
    private final Evaluator exact;

    private RoughComparison(Call comparison, Evaluator exact) {
        this.comparison = comparison;
        this.exact = exact;
    }

    static Evaluator before(Evaluator exact, Call comparison) {
        return comparison.arguments().getFirst().type().isNumeric()
                        && isDear(comparison)
                        && Enclosures.canCompare(comparison)
                ? new RoughComparison(comparison, exact)
                : exact;
    }

    private static boolean isDear(Expression value) {
        return value instanceof Call call
                && ((call.type().isNumeric() && DEAR.contains(call.function()))
                        || call.arguments().stream().anyMatch(RoughComparison::isDear));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        long[] truths = Enclosures.compare(comparison, input);
        int[] open = new int[input.size()];
        int count = 0;
        for (int row = 0; row < open.length; row++) {
            open[count] = row;
            count += truths[row] < 0 ? 1 : 0;
        }
        if (count == 0) {
            return new LongVector(truths, null, input.size());
        }
        LongVector settled = (LongVector) exact.evaluate(input.narrow(open, count));
        boolean[] nulls = new boolean[input.size()];
        for (int index = 0; index < count; index++) {
            truths[open[index]] = settled.values()[index];
            nulls[open[index]] = settled.isNull(index);
        }
        return new LongVector(truths, nulls, input.size());
    }
}
