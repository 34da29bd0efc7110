package dev.tideline.operators.witness;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * A row of a tiny table.
 *
 * @param values one for each of the table's columns, boxed
 * @param copies how often it occurs, so that a threshold of a thousand rows still takes one line to show
 */
public record TinyRow(Table table, List<Object> values, int copies) {
    public TinyRow with(int ordinal, Object value) {
        List<Object> changed = new ArrayList<>(values);
        changed.set(ordinal, value);
        return new TinyRow(table, changed, copies);
    }

    public TinyRow times(int count) {
        return new TinyRow(table, values, count);
    }

    public boolean isOf(Table other) {
        return table.id() == other.id();
    }

    /** Its table must have a partition key. */
    public int partition() {
        return table.partitionsOf(
                        Batch.ofRows(table.columns().stream().map(Column::type).toList(), List.of(values)))[0];
    }
}
