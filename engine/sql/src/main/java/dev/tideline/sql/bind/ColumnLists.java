package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lists of column names, as in INSERT, COPY and PARTITION BY. */
public final class ColumnLists {
    private ColumnLists() {}

    /** Where each name is among the table's columns. Fails if one is missing or repeated. */
    public static List<Integer> positions(List<String> names, List<Column> columns, String table) {
        Map<String, Integer> known = new HashMap<>();
        for (int position = 0; position < columns.size(); position++) {
            known.putIfAbsent(columns.get(position).name(), position);
        }
        Set<Integer> positions = new LinkedHashSet<>();
        for (String name : names) {
            int position = known.getOrDefault(name, -1);
            if (position < 0) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of table \"%s\" does not exist".formatted(name, table));
            }
            if (!positions.add(position)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" is named more than once".formatted(name));
            }
        }
        return new ArrayList<>(positions);
    }

    /** The ordinals of a table's columns of these names. No names means all that users see. */
    public static List<Integer> ordinals(List<String> names, Table table) {
        List<Integer> visible = table.visibleOrdinals();
        return names.isEmpty()
                ? visible
                : positions(names, table.visibleColumns(), table.name()).stream()
                        .map(visible::get)
                        .toList();
    }

    /** For a new table. */
    public static void checkWidth(List<Column> columns) {
        if (columns.size() > Table.MOST_COLUMNS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT, "A table may have at most %,d columns.".formatted(Table.MOST_COLUMNS));
        }
    }
}
