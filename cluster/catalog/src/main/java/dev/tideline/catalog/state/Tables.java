package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Every table. Immutable.
 *
 * @param definitionBytes the {@link Footprint} of them all, without their segments
 */
record Tables(PSortedMap<Long, StoredTable> byId, PSortedMap<String, Long> ids, long definitionBytes) {
    static final Tables EMPTY = new Tables(TreePMap.empty(), TreePMap.empty(), 0);

    Tables create(Table table) {
        return with(StoredTable.of(new TableSnapshot(table, List.of())));
    }

    Tables with(StoredTable stored) {
        Table table = stored.table();
        long added = byId.containsKey(table.id()) ? 0 : Footprint.of(table);
        return new Tables(byId.plus(table.id(), stored), ids.plus(table.name(), table.id()), definitionBytes + added);
    }

    Tables drop(long table) {
        Table dropped = byId.get(table).table();
        return new Tables(byId.minus(table), ids.minus(dropped.name()), definitionBytes - Footprint.of(dropped));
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
