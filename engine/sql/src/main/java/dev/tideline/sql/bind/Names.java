package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The columns that a FROM clause offers.
 *
 * @param columns those that a bare name or a star can mean
 * @param tables those that each table's name can qualify. A stored table is there with its schema too.
 * @param markers for each table that an outer join may pad, a column that is NULL where it did
 */
record Names(List<Field> columns, Map<String, List<Field>> tables, Map<List<Field>, Expression> markers) {
    static final Names NONE = new Names(List.of(), Map.of());

    /** A hidden column of the tables of pg_catalog. */
    static final String TABLE_OID = "tableoid";

    /** For a name that tables of two schemas share. */
    private static final List<Field> AMBIGUOUS = List.of();

    Names(List<Field> columns, Map<String, List<Field>> tables) {
        this(columns, tables, Map.of());
    }

    Names withColumns(List<Field> others) {
        return new Names(others, tables, markers);
    }

    /** A table that has a marker keeps it, since every join further out pads that too. */
    Names markedBy(Expression marker) {
        Map<List<Field>, Expression> all = new HashMap<>(markers);
        tables.values().forEach(table -> all.putIfAbsent(table, marker));
        return new Names(columns, tables, all);
    }

    static Names ofRelation(String written, String qualified, List<Field> fields) {
        return new Names(
                fields,
                written.equals(qualified) ? Map.of(written, fields) : Map.of(written, fields, qualified, fields));
    }

    /** Null if no table has that name. */
    List<Field> ofTable(String name) {
        List<Field> fields = tables.get(name);
        if (AMBIGUOUS.equals(fields)) {
            throw new SqlException(SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
        }
        return fields;
    }

    private boolean isStored(String name) {
        List<Field> fields = tables.get(name);
        return !name.contains(".")
                && (fields.isEmpty()
                        || tables.values().stream().filter(fields::equals).count() > 1);
    }

    Names plus(Names other) {
        List<Field> allColumns = new ArrayList<>(columns);
        allColumns.addAll(other.columns);
        Map<String, List<Field>> allTables = new HashMap<>(tables);
        other.tables.forEach((name, fields) -> {
            if (allTables.putIfAbsent(name, fields) == null) {
                return;
            }
            if (!isStored(name) || !other.isStored(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "table name \"" + name + "\" specified more than once");
            }
            allTables.put(name, AMBIGUOUS);
        });
        Map<List<Field>, Expression> allMarkers = new HashMap<>(markers);
        allMarkers.putAll(other.markers);
        return new Names(allColumns, allTables, allMarkers);
    }

    static Optional<Field> find(List<Field> fields, String name) {
        Cancellation.check();
        Field found = null;
        for (Field field : fields) {
            if (field.answersTo(name)) {
                if (found != null) {
                    throw new SqlException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
                }
                found = field;
            }
        }
        return found == null && name.equals(TABLE_OID) ? find(fields, Field.hidden(name)) : Optional.ofNullable(found);
    }
}
