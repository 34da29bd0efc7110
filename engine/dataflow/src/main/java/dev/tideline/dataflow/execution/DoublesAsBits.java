package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Turns the doubles in some rows into their bits, and back. A set operation takes -0 for 0, but a client sees the difference. */
record DoublesAsBits(List<Column> columns) {
    List<Column> encodedColumns() {
        return columns.stream()
                .map(column -> isDouble(column) ? new Column(column.name(), Type.BIGINT, column.nullable()) : column)
                .toList();
    }

    Batch encode(Batch rows) {
        return withDoubles(rows, vector -> {
            long[] bits = Arrays.stream(((DoubleVector) vector).values(), 0, rows.size())
                    .mapToLong(Double::doubleToLongBits)
                    .toArray();
            return new LongVector(bits, vector.nulls(), rows.size());
        });
    }

    Batch decode(Batch rows) {
        return withDoubles(rows, vector -> {
            double[] values = Arrays.stream(((LongVector) vector).values(), 0, rows.size())
                    .mapToDouble(Double::longBitsToDouble)
                    .toArray();
            return new DoubleVector(values, vector.nulls(), rows.size());
        });
    }

    private Batch withDoubles(Batch rows, UnaryOperator<Vector> change) {
        List<Vector> vectors = new ArrayList<>(rows.columns());
        for (int index = 0; index < columns.size(); index++) {
            if (isDouble(columns.get(index))) {
                vectors.set(index, change.apply(vectors.get(index)));
            }
        }
        return new Batch(rows.size(), vectors);
    }

    private static boolean isDouble(Column column) {
        return column.type().layout() == Type.Layout.DOUBLE;
    }
}
