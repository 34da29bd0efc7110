package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Every table. Immutable. */
record Tables(PSortedMap<Long, StoredTable> byId, PSortedMap<String, Long> ids) {
    static final Tables EMPTY = new Tables(TreePMap.empty(), TreePMap.empty());

    Tables create(Table table) {
        return with(StoredTable.of(new TableSnapshot(table, List.of())));
    }

    Tables with(StoredTable stored) {
        Table table = stored.table();
        return new Tables(byId.plus(table.id(), stored), ids.plus(table.name(), table.id()));
    }

    Tables drop(long table) {
        return new Tables(byId.minus(table), ids.minus(byId.get(table).table().name()));
    }

    Optional<StoredTable> owner(long segment) {
        return byId.values().stream().filter(stored -> stored.has(segment)).findFirst();
    }

    /** Null if there is none. */
    Segment segment(long id) {
        return owner(id).flatMap(stored -> stored.segment(id)).orElse(null);
    }

    Tables append(long table, List<Segment> added) {
        return added.isEmpty() ? this : with(byId.get(table).append(added));
    }
}
