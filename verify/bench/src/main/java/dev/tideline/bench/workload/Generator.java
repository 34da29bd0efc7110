package dev.tideline.bench.workload;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;

/** A column as a function of the row number, so that any machine can make any slice of it. */
public interface Generator {
    Vector generate(long[] rows, int count);

    static Generator longs(LongUnaryOperator value) {
        return (rows, count) -> {
            long[] values = new long[count];
            Arrays.setAll(values, row -> value.applyAsLong(rows[row]));
            return new LongVector(values, null, count);
        };
    }

    static Generator doubles(LongToDoubleFunction value) {
        return (rows, count) -> {
            double[] values = new double[count];
            Arrays.setAll(values, row -> value.applyAsDouble(rows[row]));
            return new DoubleVector(values, null, count);
        };
    }

    static Generator texts(LongFunction<String> value) {
        return (rows, count) -> Vector.of(
                Type.TEXT, Arrays.stream(rows, 0, count).mapToObj(value).toList());
    }

    static Generator oneOf(List<String> choices, LongToIntFunction choice) {
        Dictionary dictionary = ((TextVector) Vector.of(Type.TEXT, choices)).dictionary();
        return (rows, count) -> {
            int[] codes = new int[count];
            Arrays.setAll(codes, row -> choice.applyAsInt(rows[row]));
            return new TextVector(codes, dictionary, null, count);
        };
    }

    default Generator nullWhere(LongPredicate isNull) {
        return (rows, count) -> {
            boolean[] nulls = new boolean[count];
            for (int row = 0; row < count; row++) {
                nulls[row] = isNull.test(rows[row]);
            }
            return switch (generate(rows, count)) {
                case LongVector vector -> new LongVector(vector.values(), nulls, count);
                case DoubleVector vector -> new DoubleVector(vector.values(), nulls, count);
                case TextVector vector -> new TextVector(vector.codes(), vector.dictionary(), nulls, count);
                default -> throw new IllegalStateException("No generator makes wide decimals");
            };
        };
    }
}
