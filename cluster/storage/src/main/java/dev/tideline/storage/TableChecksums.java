package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The checksums of what a transaction has written, by the name of the table, for its load id. Immutable. */
record TableChecksums(PMap<String, RowChecksum> byName) {
    static final TableChecksums NONE = new TableChecksums(HashTreePMap.empty());

    /** The rows of materialized views do not count. */
    TableChecksums inserting(Table table, RowChecksum rows) {
        return rows.rows() == 0 || RelationName.of(table.name()).holdsViewRows() ? this : plus(table, rows);
    }

    /** The table counts as changed even if there are no rows. */
    TableChecksums plus(Table table, RowChecksum rows) {
        return new TableChecksums(byName.plus(
                table.name(),
                byName.getOrDefault(table.name(), RowChecksum.EMPTY).plus(rows)));
    }

    TableChecksums dropping(List<String> names) {
        return new TableChecksums(byName.minusAll(names));
    }

    TableChecksums renamed(CatalogState before, CatalogState after) {
        Map<String, RowChecksum> renamed = new HashMap<>();
        byName.forEach((name, rows) -> renamed.merge(
                before.table(name)
                        .flatMap(old -> after.table(old.table().id()))
                        .map(now -> now.table().name())
                        .orElse(name),
                rows,
                RowChecksum::plus));
        return new TableChecksums(HashTreePMap.from(renamed));
    }
}
