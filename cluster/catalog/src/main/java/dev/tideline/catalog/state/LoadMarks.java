package dev.tideline.catalog.state;

import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.TableSnapshot;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * For {@link EarlierLoads}: what a load id has noted beside its checksums. Marks are kept among the ids, and age with them. Each holds the number that
 * it was first given, which can be compared but not read.
 *
 * @param before where they are looked up: the state from before the transaction
 * @param draft where they are added
 */
record LoadMarks(Load load, CatalogState before, CatalogDraft draft) {
    /** The table has rows under the id. */
    static final String SAVED = "";

    // These hold an origin. No client's id has a zero character.
    static final String PLACED = "\0placed";
    static final String WRITTEN = "\0written";
    static final String VACATED = "\0vacated ";

    // A table's arrivals and live rows, once the id had given it its first.
    static final String FILLED = "\0filled";
    private static final String COUNTED = "\0counted";

    /** Those first rows were read from other relations. */
    static final String DERIVED = "\0derived";

    boolean has(String mark, long table) {
        return find(mark, table, before.savedLoads).isPresent();
    }

    boolean has(String mark, TableSnapshot table) {
        return has(mark, table.table().id());
    }

    boolean holds(String mark, long table, long number) {
        return find(mark, table, before.savedLoads)
                .equals(Optional.of(LoadPack.brief(SavedLoads.Sums.of(asChecksum(number)))));
    }

    boolean isOwn(String mark, long table) {
        return load.origin() != 0 && holds(mark, table, load.origin());
    }

    boolean isFromEarlierTry(String mark, long table) {
        return has(mark, table) && !isOwn(mark, table);
    }

    /** The ids of the shared tables that have it. */
    Stream<Long> tablesWith(String mark) {
        SavedLoads.NameLookup marked = before.savedLoads.lookUp(load.id() + mark);
        return NameChanges.shared(before.tables.byId().keySet().stream(), before)
                .map(table -> table.table().id())
                .filter(table -> marked.inTable(table).isPresent());
    }

    void add(String mark, TableSnapshot table, long number) {
        add(mark, table.table().id(), number);
    }

    void add(String mark, long table, long number) {
        if (find(mark, table, draft.savedLoads).isEmpty()) {
            draft.savedLoads = draft.savedLoads.plus(
                    load.id() + mark,
                    table,
                    asChecksum(number),
                    load.user(),
                    draft.clockMillis,
                    Member.commonRevision(draft.members));
        }
    }

    /** Marks the tables to which the load gives their first rows. */
    void addFilled() {
        for (String name : new TreeSet<>(load.rows().keySet())) {
            Long table = draft.tables.ids().get(name);
            if (table != null && before.table(table).map(LoadMarks::hadNoRows).orElse(true)) {
                draft.state().table(table).filter(now -> !hadNoRows(now)).ifPresent(filled -> {
                    add(FILLED, filled, filled.arrivals());
                    add(COUNTED, filled, liveRows(filled));
                    if (load.removals().filter(Load.Removals::hasSources).isPresent()) {
                        add(DERIVED, filled, 0);
                    }
                });
            }
        }
    }

    /** Whether it has neither gained nor lost a row since this id gave it its first. */
    boolean isAsFilled(TableSnapshot table) {
        long id = table.table().id();
        return holds(FILLED, id, table.arrivals()) && (!has(COUNTED, id) || holds(COUNTED, id, liveRows(table)));
    }

    static boolean hadNoRows(TableSnapshot table) {
        return table.arrivals() == 0 && table.segmentCount() == 0;
    }

    private static long liveRows(TableSnapshot table) {
        return table.rows() - table.deletedRows();
    }

    private Optional<Long> find(String mark, long table, SavedLoads saved) {
        return saved.lookUp(load.id() + mark).inTable(table);
    }

    private static RowChecksum asChecksum(long number) {
        return new RowChecksum(0, number, 0);
    }
}
