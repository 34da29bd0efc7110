package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;
import dev.tideline.sql.ColumnLists;
import java.util.ArrayList;
import java.util.List;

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
        List<Vector> columns = new ArrayList<>();
        for (Column column : table) {
            int index = given.indexOf(column);
            columns.add(index < 0 ? Batches.nulls(column.type(), rows) : vectors.get(index));
        }
        return new Batch(rows, columns);
    }

    public static SqlException nullNotAllowed() {
        return new SqlException(SqlState.NOT_NULL_VIOLATION, "null value violates not-null constraint");
    }
}
