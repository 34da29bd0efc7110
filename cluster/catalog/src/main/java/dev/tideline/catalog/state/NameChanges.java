package dev.tideline.catalog.state;

import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the tables and columns whose names mean something else, or nothing, in another state. In the same order on every node. */
final class NameChanges {
    private NameChanges() {}

    static Stream<TableSnapshot> tablesOnlyIn(CatalogState state, CatalogState other) {
        return state.tables.ids().entrySet().stream()
                .filter(named -> !named.getValue().equals(other.tables.ids().get(named.getKey())))
                .map(Map.Entry::getKey)
                .sorted()
                .flatMap(name -> state.table(name).stream())
                .filter(NameChanges::isShared);
    }

    /** By its name, the ordinal that each had before any widening. */
    static Map<String, Integer> columnsOnlyIn(Table table, Table other) {
        Map<String, Integer> columns = firstOrdinals(table);
        firstOrdinals(other).forEach(columns::remove);
        return columns;
    }

    /** The ids of the relations whose columns these steps change. */
    static Stream<Long> alteredBy(List<TransactionStep> steps) {
        return steps.stream()
                .flatMap(step -> step instanceof TransactionStep.Define define
                                && define.command() instanceof Command.ChangeObjects(ObjectChange.ColumnChange change)
                        ? Stream.of(change.relation())
                        : Stream.empty());
    }

    static Stream<TableSnapshot> shared(Stream<Long> tables, CatalogState state) {
        return tables.distinct().flatMap(id -> state.table(id).stream()).filter(NameChanges::isShared);
    }

    static boolean isShared(TableSnapshot content) {
        String name = content.table().name();
        return !KeptPast.DroppedTable.isHiddenName(name)
                && !RelationName.of(name).holdsViewRows()
                && !RelationName.of(name).isTemporary();
    }

    private static Map<String, Integer> firstOrdinals(Table table) {
        Map<Integer, Integer> widened = new TreeMap<>();
        for (Alteration alteration : table.alterations()) {
            if (alteration instanceof Alteration.Widened(int column, int from)) {
                widened.put(column, widened.getOrDefault(from, from));
            }
        }
        Map<String, Integer> byName = new TreeMap<>();
        for (int ordinal : table.visibleOrdinals()) {
            byName.put(table.column(ordinal).name(), widened.getOrDefault(ordinal, ordinal));
        }
        return byName;
    }
}
