package dev.tideline.bench.tally;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** A batch's columns as plain arrays, in which a NULL is {@link Cube#NULL} or NaN. */
record Columns(Batch batch) {
    long[] longs(int column) {
        LongVector vector = (LongVector) batch.column(column);
        long[] values = vector.values();
        for (int row = 0; vector.nulls() != null && row < batch.size(); row++) {
            values[row] = vector.nulls()[row] ? Cube.NULL : values[row];
        }
        return values;
    }

    double[] doubles(int column) {
        DoubleVector vector = (DoubleVector) batch.column(column);
        double[] values = vector.values();
        for (int row = 0; vector.nulls() != null && row < batch.size(); row++) {
            values[row] = vector.nulls()[row] ? Double.NaN : values[row];
        }
        return values;
    }

    int[] numbered(int column, ToIntFunction<String> number) {
        TextVector vector = (TextVector) batch.column(column);
        int[] numbers = new int[vector.dictionary().size()];
        Arrays.setAll(numbers, code -> number.applyAsInt(vector.dictionary().string(code)));
        int[] values = new int[batch.size()];
        for (int row = 0; row < values.length; row++) {
            values[row] = numbers[vector.codes()[row]];
        }
        return values;
    }

    /** The number in a name such as carrier-12. */
    static int suffix(String name) {
        return Integer.parseInt(name.replaceAll("\\D", ""));
    }

    static String timestamp(long micros) {
        return ValueText.format(Type.TIMESTAMP, micros);
    }

    static String fraction(double value) {
        return ValueText.format(Type.DOUBLE, value);
    }

    static Long nullable(long value) {
        return value == Cube.NULL ? null : value;
    }
}
