package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** What TRUNCATE and DROP do about the foreign keys that refer to a table. */
record ForeignKeys(WriteStatement write) {
    /** Under CASCADE, the same statement with all the tables that refer to its own, however indirectly. */
    Statement.Truncate followed(Statement.Truncate truncate) {
        if (!truncate.cascade()) {
            return truncate;
        }
        List<String> names = new ArrayList<>(truncate.tables());
        List<CatalogObject> tables = new ArrayList<>();
        names.forEach(name -> tables.add(CatalogObject.of(
                write.view().names().content(name, Privilege.TRUNCATE).table())));
        for (int next = 0; next < tables.size(); next++) {
            for (Directory.Reference reference : referencesTo(tables.get(next))) {
                CatalogObject from = reference.from();
                if (tables.contains(from)) {
                    continue;
                }
                if (!viewer().permissions().knows(from)) {
                    throw new SqlException(
                            SqlState.NO_PRIVILEGE, "permission denied for a table that refers to " + tables.get(next));
                }
                tables.add(from);
                names.add(RelationName.of(from.name()).qualified());
            }
        }
        return new Statement.Truncate(names, truncate.restartsIdentity(), false);
    }

    /** For a DROP TABLE that says RESTRICT. */
    void requireNoneTo(List<CatalogObject> tables) {
        tables.forEach(table -> requireNone(table, table.toString(), reference -> !tables.contains(reference.from())));
    }

    /** Likewise for a column. */
    void requireNoneTo(CatalogObject table, int column) {
        Table definition = viewer().directory().definition(table);
        requireNone(
                table,
                "column " + definition.column(column).name(),
                reference -> reference.key().columnsOf(definition).contains(column));
    }

    private void requireNone(CatalogObject table, String dropped, Predicate<Directory.Reference> depends) {
        if (referencesTo(table).stream().anyMatch(depends)) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot drop %s because a foreign key depends on it. Use CASCADE to drop that too."
                            .formatted(dropped));
        }
    }

    /** Other sessions' temporary tables are out of reach. */
    private List<Directory.Reference> referencesTo(CatalogObject table) {
        return viewer().directory().referencesTo(table).stream()
                .filter(reference ->
                        !viewer().isForeign(RelationName.of(reference.from().name())))
                .toList();
    }

    private Viewer viewer() {
        return write.view().names().viewer();
    }
}
