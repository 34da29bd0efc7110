package dev.tideline.columns;

import java.util.ArrayList;
import java.util.List;

/** Some rows, column by column. Immutable, of any size, and possibly without columns. */
public record Batch(int size, List<Vector> columns) {
    /** Large enough to hide the cost of a call, small enough for a few columns to stay in cache. */
    public static final int USUAL_ROWS = 4096;

    public static Batch ofRows(List<Type> types, List<? extends List<?>> rows) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            VectorBuilder builder = new VectorBuilder(types.get(column));
            for (List<?> row : rows) {
                builder.add(row.get(column));
            }
            columns.add(builder.build());
        }
        return new Batch(rows.size(), columns);
    }

    public Vector column(int index) {
        return columns.get(index);
    }

    public List<Vector> columns(List<Integer> indexes) {
        List<Vector> chosen = new ArrayList<>(indexes.size());
        for (int index : indexes) {
            chosen.add(columns.get(index));
        }
        return chosen;
    }

    public Batch gather(int[] rows, int count) {
        List<Vector> gathered = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            gathered.add(column.gather(rows, count));
        }
        return new Batch(count, gathered);
    }

    /** One row, boxed. Not for inner loops. Each call copies its texts, so many rows take {@link Batches#writtenOutBytes}. */
    public List<Object> row(int row) {
        List<Object> values = new ArrayList<>(columns.size());
        for (Vector column : columns) {
            values.add(column.get(row));
        }
        return values;
    }
}
