package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;

/** Lists of column names, as in INSERT, COPY and PARTITION BY. */
public final class ColumnLists {
    private ColumnLists() {}

    /** Where each name is among the table's columns. Fails if one is missing or repeated. */
    public static List<Integer> positions(List<String> names, List<Column> columns, String table) {
        List<String> known = columns.stream().map(Column::name).toList();
        List<Integer> positions = new ArrayList<>();
        for (String name : names) {
            int position = known.indexOf(name);
            if (position < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of table \"%s\" does not exist".formatted(name, table));
            }
            if (positions.contains(position)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" is named more than once".formatted(name));
            }
            positions.add(position);
        }
        return positions;
    }
}
