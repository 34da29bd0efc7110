package dev.tideline.catalog.state;

import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the repeat of a load from dropping values that came since, where no checksum can: the load had no rows, or drops in a
 * transaction of its own. Marks are kept among the ids, for two rules.
 *
 * <ul>
 *   <li>A transaction that writes where its id has written before, even no rows, drops or renames nothing that has had
 *       others' rows.
 *   <li>Nor does any transaction do that to a table or column that its id put in place.
 * </ul>
 *
 * @param before the state from before the transaction's steps
 * @param draft which has taken them
 */
record LoadMarks(Load load, List<TransactionStep> steps, CatalogState before, CatalogDraft draft) {
    private static final String SAVED = "";

    // No client's id has a zero character.
    private static final String PLACED = "\0placed";
    private static final String FILLED = "\0filled";
    private static final String WRITTEN = "\0written";
    private static final String COLUMN = "\0column ";

    void checkAndAdd() {
        if (!load.isCurrent()) {
            return;
        }
        boolean displaces = definitions().findAny().isPresent() && checkAndMarkNames();
        if (load.rows().keySet().stream().allMatch(name -> RelationName.of(name).isTemporary())) {
            // CREATE TABLE AS ... WHERE false only prepares for a load.
            shared(targets(), draft.state())
                    .filter(target -> displaces || drops() || !isNew(target))
                    .forEach(target -> mark(WRITTEN, target, 0));
        }
        for (String name : new TreeSet<>(load.rows().keySet())) {
            Long table = draft.tables.ids().get(name);
            if (table != null && before.table(table).map(LoadMarks::hadNoRows).orElse(true)) {
                draft.state()
                        .table(table)
                        .filter(now -> !hadNoRows(now))
                        .ifPresent(filled -> mark(FILLED, filled, filled.arrivals()));
            }
        }
    }

    /** Returns whether a table or column has lost its name. */
    private boolean checkAndMarkNames() {
        CatalogState after = draft.state();
        List<TableSnapshot> displaced = NameChanges.tablesOnlyIn(before, after).toList();
        boolean writesAgain = writes()
                && Stream.concat(shared(targets(), before), displaced.stream())
                        .anyMatch(table -> has(WRITTEN, table) || has(SAVED, table));
        displaced.forEach(table -> requireNoOtherRows(table, writesAgain));
        boolean swaps = writes() || drops();
        NameChanges.tablesOnlyIn(after, before)
                .filter(placed -> swaps || isNew(placed))
                .forEach(placed -> mark(PLACED, placed, placed.arrivals()));

        boolean displaces = !displaced.isEmpty();
        for (TableSnapshot old : shared(altered(), before).toList()) {
            TableSnapshot now = after.table(old.table().id()).orElse(old);
            for (int column : NameChanges.columnsOnlyIn(old.table(), now.table())) {
                displaces = true;
                requireNoOtherRows(old, writesAgain);
                if (has(COLUMN + column, old) && !hasNoRowsSince(COLUMN + column, old)) {
                    throw otherRowsIn(old);
                }
            }
            for (int column : NameChanges.columnsOnlyIn(now.table(), old.table())) {
                if (column >= old.table().columns().size()) {
                    mark(COLUMN + column, old, old.arrivals());
                } else if (swaps) {
                    // A renamed column has values in all the rows that ever came.
                    mark(COLUMN + column, old, 0);
                }
            }
        }
        return displaces;
    }

    private void requireNoOtherRows(TableSnapshot table, boolean writesAgain) {
        if (writes() && has(SAVED, table)) {
            throw LoadRules.alreadySaved(
                    load, "with rows in \"%s\"".formatted(table.table().name()));
        }
        if ((writesAgain || has(FILLED, table) || has(PLACED, table))
                && !hadNoRows(table)
                && !hasNoRowsSince(FILLED, table)) {
            throw otherRowsIn(table);
        }
    }

    private Refusal otherRowsIn(TableSnapshot table) {
        return new Refusal(
                SqlState.UNIQUE_VIOLATION,
                ("The load id \"%s\" is already saved, and \"%s\" has had rows that a repeat must not remove. This transaction"
                                + " changed nothing. To drop or rename the table or its columns, use another id, or none.")
                        .formatted(load.id(), table.table().name()));
    }

    private boolean writes() {
        return targets().findAny().isPresent();
    }

    private boolean drops() {
        return definitions()
                .anyMatch(command -> command instanceof Command.DropTable
                        || (command instanceof Command.ChangeObjects(ObjectChange change)
                                && change instanceof ObjectChange.DropColumn));
    }

    private Stream<Command> definitions() {
        return steps.stream()
                .flatMap(step -> step instanceof Define define ? Stream.of(define.command()) : Stream.empty());
    }

    private Stream<Long> targets() {
        return steps.stream()
                .flatMap(step -> step instanceof Append append ? Stream.of(append.table()) : Stream.empty());
    }

    private Stream<Long> altered() {
        return definitions()
                .flatMap(command -> command instanceof Command.ChangeObjects(ObjectChange.ColumnChange change)
                        ? Stream.of(change.relation())
                        : Stream.empty());
    }

    private static Stream<TableSnapshot> shared(Stream<Long> tables, CatalogState state) {
        return tables.distinct().flatMap(id -> state.table(id).stream()).filter(NameChanges::isShared);
    }

    private boolean isNew(TableSnapshot table) {
        return before.table(table.table().id()).isEmpty();
    }

    private static boolean hadNoRows(TableSnapshot table) {
        return table.arrivals() == 0 && table.segmentCount() == 0;
    }

    private boolean hasNoRowsSince(String mark, TableSnapshot table) {
        return find(mark, table).equals(Optional.of(LoadPack.brief(SavedLoads.Sums.of(asChecksum(table.arrivals())))));
    }

    private boolean has(String mark, TableSnapshot table) {
        return find(mark, table).isPresent();
    }

    private Optional<Long> find(String mark, TableSnapshot table) {
        return before.savedLoads.lookUp(load.id() + mark).inTable(table.table().id());
    }

    private void mark(String mark, TableSnapshot table, long arrivals) {
        if (!has(mark, table)) {
            draft.savedLoads = draft.savedLoads.plus(
                    load.id() + mark,
                    table.table().id(),
                    asChecksum(arrivals),
                    load.user(),
                    draft.clockMillis,
                    Member.commonRevision(draft.members));
        }
    }

    private static RowChecksum asChecksum(long arrivals) {
        return new RowChecksum(0, arrivals, 0);
    }
}
