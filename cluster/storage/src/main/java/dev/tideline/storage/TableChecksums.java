package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.KeptPast.DroppedTable;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** Each goes with its table, which may have been renamed, dropped or brought back. */
    TableChecksums following(CatalogState before, CatalogState after) {
        Map<String, RowChecksum> followed = new HashMap<>();
        byName.forEach((name, rows) -> before.table(name)
                .map(old -> after.table(old.table().id()).map(now -> now.table().name()))
                .orElse(Optional.of(name))
                .ifPresent(now -> followed.merge(now, rows, RowChecksum::plus)));
        return new TableChecksums(HashTreePMap.from(followed));
    }

    /** A table that is kept only for UNDROP takes no id. Nor does a temporary one beside a shared one: a repeat on another connection has its own. */
    Map<String, RowChecksum> ofListedTables() {
        PMap<String, RowChecksum> listed = byName.minusAll(
                byName.keySet().stream().filter(DroppedTable::isHiddenName).toList());
        List<String> temporary = listed.keySet().stream()
                .filter(name -> RelationName.of(name).isTemporary())
                .toList();
        return temporary.size() == listed.size() ? listed : listed.minusAll(temporary);
    }
}
