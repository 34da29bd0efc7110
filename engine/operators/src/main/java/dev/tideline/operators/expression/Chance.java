package dev.tideline.operators.expression;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;

/** random(), as a hash of a seed and of what identifies the row. So every attempt, on any node, draws the same. */
final class Chance extends Evaluator {
    private final List<Evaluator> arguments;

    Chance(List<Evaluator> arguments) {
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        long[] hashes = RowHash.of(
                arguments.stream().map(argument -> argument.evaluate(input)).toList(), input.size());
        double[] draws = new double[hashes.length];
        Arrays.setAll(draws, row -> (hashes[row] >>> 11) * 0x1p-53);
        return new DoubleVector(draws, null, draws.length);
    }
}
