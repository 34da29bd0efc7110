package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import java.util.Arrays;
import java.util.List;

/** The partition in which a table keeps the rows of a key. */
final class PartitionOf extends Evaluator {
    private final int partitions;
    private final List<Evaluator> key;

    PartitionOf(Expression.Call call, List<Evaluator> arguments) {
        this.partitions =
                Math.toIntExact((Long) ((Expression.Literal) call.arguments().getFirst()).value());
        this.key = arguments.subList(1, arguments.size());
    }

    @Override
    Vector evaluate(ActiveRows input) {
        long[] hashes =
                RowHash.of(key.stream().map(part -> part.evaluate(input)).toList(), input.size());
        long[] numbers = new long[input.size()];
        Arrays.setAll(numbers, row -> RowHash.partition(hashes[row], partitions));
        return new LongVector(numbers, null, numbers.length);
    }
}
