package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;
import dev.tideline.sql.bind.ColumnLists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which of a table's columns some input gives, and in what order. The others are NULL. */
public record ColumnMapping(List<Column> table, List<Column> given) {
    /** No names means all columns, in the table's order. */
    public static ColumnMapping of(String tableName, List<Column> table, List<String> names) {
        List<Column> given = ColumnLists.positions(names, table, tableName).stream()
                .map(table::get)
                .toList();
        for (Column column : table) {
            if (!names.isEmpty() && !column.nullable() && !given.contains(column)) {
                throw new SqlException(
                        SqlState.NOT_NULL_VIOLATION, "column \"" + column.name() + "\" is NOT NULL, but is not given");
            }
        }
        return new ColumnMapping(table, names.isEmpty() ? table : given);
    }

    /** A batch of the whole table, from one vector for each given column. */
    public Batch complete(int rows, List<Vector> vectors) {
        if (given.equals(table)) {
            return new Batch(rows, vectors);
        }
        Map<Column, Vector> byColumn = new HashMap<>();
        for (int i = 0; i < given.size(); i++) {
            byColumn.put(given.get(i), vectors.get(i));
        }
        List<Vector> columns = table.stream()
                .map(column -> byColumn.computeIfAbsent(column, _ -> Batches.nulls(column.type(), rows)))
                .toList();
        return new Batch(rows, columns);
    }
}
