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
 * transaction of its own. Marks are kept among the ids, for three rules.
 *
 * <ul>
 *   <li>A transaction that writes where its id has written before, even no rows, drops or renames nothing that has had
 *       others' rows.
 *   <li>Nor does any transaction do that to a table or column that its id put in place.
 *   <li>Nor to one whose name its id has vacated before. That mark belongs to no table, so it outlasts them all.
 * </ul>
 *
 * The last two pass over what was placed or vacated under the transaction's own {@link Load#origin}, which prepared for it.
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
    private static final String COUNTED = "\0counted";
    private static final String VACATED = "\0vacated ";
    private static final String ORIGIN_OF_COLUMN = "\0origin of column ";
    private static final String LOADED_ROWS = "\0loaded rows";
    private static final String LOADED_NONE = "\0loaded none";

    private static final long NO_TABLE = 0;

    void checkAndAdd() {
        if (!load.isCurrent()) {
            return;
        }
        boolean displaces = definitions().findAny().isPresent() && checkAndMarkNames();
        if (writes() && (displaces || drops())) {
            markId(isEmpty() ? LOADED_NONE : LOADED_ROWS);
        }
        if (isEmpty()) {
            // CREATE TABLE AS ... WHERE false only prepares for a load.
            shared(targets(), draft.state())
                    .filter(target -> displaces || drops() || !isNew(target))
                    .forEach(target -> mark(WRITTEN, target, 0));
        }
        for (String name : new TreeSet<>(load.rows().keySet())) {
            Long table = draft.tables.ids().get(name);
            if (table != null && before.table(table).map(LoadMarks::hadNoRows).orElse(true)) {
                draft.state().table(table).filter(now -> !hadNoRows(now)).ifPresent(this::markFilled);
            }
        }
    }

    private void markFilled(TableSnapshot table) {
        mark(FILLED, table, table.arrivals());
        if (load.marksNames()) {
            mark(COUNTED, table, liveRows(table));
        }
    }

    /** Returns whether a table or column has lost its name. */
    private boolean checkAndMarkNames() {
        CatalogState after = draft.state();
        List<TableSnapshot> displaced = NameChanges.tablesOnlyIn(before, after).toList();
        boolean writesAgain = writes()
                && Stream.concat(shared(targets(), before), displaced.stream())
                        .anyMatch(table -> has(WRITTEN, table) || has(SAVED, table));
        boolean swaps = writes() || drops();
        for (TableSnapshot table : displaced) {
            String name = table.table().name();
            requireNoOtherRows(table, writesAgain || wasVacated(name));
            if (swaps || shared(Stream.of(table.table().id()), after).findAny().isEmpty()) {
                vacate(name);
            }
        }
        steps.stream()
                .flatMap(step -> step instanceof Define define ? namesToDrop(define) : Stream.empty())
                .filter(name -> !RelationName.of(name).isTemporary())
                .forEach(this::vacate);
        NameChanges.tablesOnlyIn(after, before)
                .filter(placed -> swaps || isNew(placed))
                .forEach(placed -> mark(PLACED, placed, load.marksNames() ? load.origin() : placed.arrivals()));

        boolean displaces = !displaced.isEmpty();
        for (TableSnapshot old : shared(altered(), before).toList()) {
            TableSnapshot now = after.table(old.table().id()).orElse(old);
            for (var named : NameChanges.columnsOnlyIn(old.table(), now.table()).entrySet()) {
                String name = old.table().name() + COLUMN + named.getKey();
                int column = named.getValue();
                displaces = true;
                requireNoOtherRows(old, writesAgain || (wasVacated(name) && !has(COLUMN + column, old)));
                if (swaps) {
                    vacate(name);
                }
                if (has(COLUMN + column, old)
                        && !isOwn(ORIGIN_OF_COLUMN + column, old.table().id())
                        && !hasNoRowsSince(COLUMN + column, old)) {
                    throw otherRowsIn(old);
                }
            }
            for (int column :
                    NameChanges.columnsOnlyIn(now.table(), old.table()).values()) {
                if (column >= old.table().columns().size()) {
                    markColumn(column, old, old.arrivals());
                } else if (swaps) {
                    // A renamed column has values in all the rows that ever came.
                    markColumn(column, old, 0);
                }
            }
        }
        return displaces;
    }

    /** Also those that it did not find, or that its own transaction made. */
    private static Stream<String> namesToDrop(Define define) {
        return define.command() instanceof Command.DropTable drop
                ? Stream.concat(drop.names().stream(), define.missing().stream())
                : Stream.empty();
    }

    private void markColumn(int column, TableSnapshot table, long arrivals) {
        if (load.marksNames() && !has(COLUMN + column, table)) {
            mark(ORIGIN_OF_COLUMN + column, table, load.origin());
        }
        mark(COLUMN + column, table, arrivals);
    }

    private void requireNoOtherRows(TableSnapshot table, boolean writesAgain) {
        if (writes() && has(SAVED, table)) {
            throw LoadRules.alreadySaved(
                    load, "with rows in \"%s\"".formatted(table.table().name()));
        }
        boolean wasPlaced = has(PLACED, table) && !isOwn(PLACED, table.table().id());
        if ((writesAgain || has(FILLED, table) || wasPlaced) && !hadNoRows(table) && !isAsFilled(table)) {
            throw otherRowsIn(table);
        }
    }

    private Refusal otherRowsIn(TableSnapshot table) {
        if (load.marksNames() && !isKnownSaved(table)) {
            return new Refusal(
                    SqlState.WRONG_STATE,
                    ("The load id \"%s\" has been used before, and \"%s\" has had rows that a repeat must not remove. This transaction"
                                    + " changed nothing, and its load may never have been saved. To run it anyway, use another id, or none.")
                            .formatted(load.id(), table.table().name()));
        }
        return new Refusal(
                SqlState.UNIQUE_VIOLATION,
                ("The load id \"%s\" is already saved, and \"%s\" has had changes to its rows that a repeat must not undo. This transaction"
                                + " changed nothing. To drop or rename the table or its columns, use another id, or none.")
                        .formatted(load.id(), table.table().name()));
    }

    /** Marks may be those of a script that only prepared its tables. And a load of no rows does not vouch for one with some. */
    private boolean isKnownSaved(TableSnapshot table) {
        List<TableSnapshot> tables =
                Stream.concat(Stream.of(table), shared(targets(), before)).toList();
        if (idHas(LOADED_ROWS) || tables.stream().anyMatch(each -> has(SAVED, each))) {
            return true;
        }
        return isEmpty() && (idHas(LOADED_NONE) || tables.stream().anyMatch(each -> has(WRITTEN, each)));
    }

    private boolean isEmpty() {
        return load.rows().keySet().stream()
                .allMatch(name -> RelationName.of(name).isTemporary());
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

    private static long liveRows(TableSnapshot table) {
        return table.rows() - table.deletedRows();
    }

    /** Whether it has neither gained nor lost a row since this id gave it its first. */
    private boolean isAsFilled(TableSnapshot table) {
        return hasNoRowsSince(FILLED, table) && (!has(COUNTED, table) || holds(COUNTED, table, liveRows(table)));
    }

    private boolean hasNoRowsSince(String mark, TableSnapshot table) {
        return holds(mark, table, table.arrivals());
    }

    private boolean holds(String mark, TableSnapshot table, long count) {
        return holds(mark, table.table().id(), count);
    }

    private boolean holds(String mark, long table, long count) {
        return find(mark, table, before.savedLoads)
                .equals(Optional.of(LoadPack.brief(SavedLoads.Sums.of(asChecksum(count)))));
    }

    private boolean has(String mark, TableSnapshot table) {
        return find(mark, table).isPresent();
    }

    private Optional<Long> find(String mark, TableSnapshot table) {
        return find(mark, table.table().id(), before.savedLoads);
    }

    private Optional<Long> find(String mark, long table, SavedLoads saved) {
        return saved.lookUp(load.id() + mark).inTable(table);
    }

    private boolean wasVacated(String name) {
        return idHas(VACATED + name) && !isOwn(VACATED + name, NO_TABLE);
    }

    private boolean isOwn(String mark, long table) {
        return load.origin() != 0 && holds(mark, table, load.origin());
    }

    private boolean idHas(String mark) {
        return find(mark, NO_TABLE, before.savedLoads).isPresent();
    }

    private void vacate(String name) {
        markId(VACATED + name);
    }

    private void markId(String mark) {
        if (load.marksNames() && find(mark, NO_TABLE, draft.savedLoads).isEmpty()) {
            add(mark, NO_TABLE, load.origin());
        }
    }

    private void mark(String mark, TableSnapshot table, long count) {
        if (!has(mark, table)) {
            add(mark, table.table().id(), count);
        }
    }

    private void add(String mark, long table, long count) {
        draft.savedLoads = draft.savedLoads.plus(
                load.id() + mark,
                table,
                asChecksum(count),
                load.user(),
                draft.clockMillis,
                Member.commonRevision(draft.members));
    }

    private static RowChecksum asChecksum(long count) {
        return new RowChecksum(0, count, 0);
    }
}
