package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the repeat of a load from dropping rows that came since, where no checksum can: the load had no rows for a table
 * that it made, or drops the table in a transaction of its own. So a table is marked when it is made, swapped or first filled
 * under an id. That id can then drop or rename it only while it has had no other rows. Marks are kept among the ids.
 *
 * @param before the state from before the transaction's steps
 * @param draft which has taken them
 */
record LoadMarks(Load load, List<TransactionStep> steps, CatalogState before, CatalogDraft draft) {
    // No client's id has a zero character.
    private static final String PLACED = "\0placed";
    private static final String FILLED = "\0filled";

    void checkAndAdd() {
        if (!load.isCurrent()) {
            return;
        }
        if (steps.stream().anyMatch(TransactionStep.Define.class::isInstance)) {
            CatalogState after = draft.state();
            namedOnlyIn(before, after).forEach(this::requireNoOtherRows);
            boolean swaps = writes()
                    || steps.stream()
                            .anyMatch(step -> step instanceof TransactionStep.Define define
                                    && define.command() instanceof Command.DropTable);
            namedOnlyIn(after, before)
                    .filter(placed -> swaps || before.table(placed.table().id()).isEmpty())
                    .forEach(placed -> mark(PLACED, placed));
        }
        for (String name : new TreeSet<>(load.rows().keySet())) {
            Long table = draft.tables.ids().get(name);
            if (table != null && before.table(table).map(LoadMarks::hadNoRows).orElse(true)) {
                draft.state().table(table).filter(now -> !hadNoRows(now)).ifPresent(filled -> mark(FILLED, filled));
            }
        }
    }

    private void requireNoOtherRows(TableSnapshot displaced) {
        String name = displaced.table().name();
        if (writes() && find("", displaced).isPresent()) {
            throw LoadRules.alreadySaved(load, "with rows in \"%s\"".formatted(name));
        }
        Optional<Long> filled = find(FILLED, displaced);
        boolean isMarked = filled.isPresent() || find(PLACED, displaced).isPresent();
        if (isMarked
                && !hadNoRows(displaced)
                && !filled.equals(Optional.of(LoadPack.brief(SavedLoads.Sums.of(arrivals(displaced)))))) {
            throw new Refusal(
                    SqlState.UNIQUE_VIOLATION,
                    ("The load id \"%s\" is already saved, and \"%s\" has had rows that did not come under it. This transaction"
                                    + " changed nothing. To drop or rename the table with those rows, use another id, or none.")
                            .formatted(load.id(), name));
        }
    }

    private boolean writes() {
        return steps.stream().anyMatch(TransactionStep.Append.class::isInstance);
    }

    private static boolean hadNoRows(TableSnapshot table) {
        return table.arrivals() == 0 && table.segmentCount() == 0;
    }

    /** The shared tables whose names mean something else, or nothing, in the other state. In the same order on every node. */
    private static Stream<TableSnapshot> namedOnlyIn(CatalogState state, CatalogState other) {
        return state.tables.ids().entrySet().stream()
                .filter(named -> !named.getValue().equals(other.tables.ids().get(named.getKey())))
                .map(Map.Entry::getKey)
                .filter(name -> !KeptPast.DroppedTable.isHiddenName(name)
                        && !RelationName.of(name).holdsViewRows()
                        && !RelationName.of(name).isTemporary())
                .sorted()
                .flatMap(name -> state.table(name).stream());
    }

    private Optional<Long> find(String mark, TableSnapshot table) {
        return before.savedLoads.lookUp(load.id() + mark).inTable(table.table().id());
    }

    private void mark(String mark, TableSnapshot table) {
        if (find(mark, table).isEmpty()) {
            draft.savedLoads = draft.savedLoads.plus(
                    load.id() + mark,
                    table.table().id(),
                    arrivals(table),
                    load.user(),
                    draft.clockMillis,
                    Member.commonRevision(draft.members));
        }
    }

    private static RowChecksum arrivals(TableSnapshot table) {
        return new RowChecksum(0, table.arrivals(), 0);
    }
}
