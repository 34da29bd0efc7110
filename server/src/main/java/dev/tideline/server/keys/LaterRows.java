package dev.tideline.server.keys;

import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Batch;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plans;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.keys.KeyFinder.StoredRow;
import dev.tideline.storage.keys.RowAllowance;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What others have done to a table since the snapshot of a REPEATABLE READ block. Both states are as committed: to lay the
 * block's changes over the later one would move its deletes to segments that its own snapshot lacks.
 *
 * @param table as the block sees it
 */
record LaterRows(Table table, KeyedSnapshot then, KeyedSnapshot now) {
    /** Empty if they have done nothing to its rows. */
    static Optional<LaterRows> of(Table table, KeyedSnapshot.Whole snapshot, KeyedSnapshot.Whole latest) {
        return snapshot.committedTable(table.id())
                .flatMap(then -> latest.committedTable(table.id()).map(now -> new LaterRows(table, then, now)))
                .filter(later ->
                        !Premise.SameRows.of(later.then.content()).equals(Premise.SameRows.of(later.now.content())));
    }

    /** Finds the latest rows, except for the keys that the block has written itself. */
    KeyResolution.Finder with(KeyedSnapshot own) {
        if (!hasSameColumns()) {
            throw WriteSet.conflict("the rows and the columns of \"" + table.name() + "\" have both changed");
        }
        return (columns, keys, wanted, allowance) -> {
            List<Integer> key = columns.stream().map(wanted::indexOf).toList();
            List<StoredRow> seen = own.find(columns, keys, wanted, allowance);
            List<StoredRow> before = then.find(columns, keys, wanted, allowance);
            Set<Object> removed = without(before, seen)
                    .flatMap(row -> Stream.ofNullable(KeyValues.of(key, row.values())))
                    .collect(Collectors.toSet());
            return Stream.concat(
                            now.find(columns, keys, wanted, allowance).stream()
                                    .filter(row -> !removed.contains(KeyValues.of(key, row.values()))),
                            without(seen, before))
                    .toList();
        };
    }

    /** A key that another has deleted since is a conflict. Its client would take a duplicate to mean that the row is there. */
    void requireKept(DuplicateKey duplicate) {
        if (hasSameColumns() && has(then, duplicate) && !has(now, duplicate)) {
            throw WriteSet.conflict("it has deleted a row of \"" + table.name() + "\" with one of the same keys");
        }
    }

    private boolean hasSameColumns() {
        return table.columns().equals(then.table().columns())
                && table.columns().equals(now.table().columns());
    }

    private boolean has(KeyedSnapshot rows, DuplicateKey duplicate) {
        List<Integer> columns = duplicate.index.columns();
        List<Integer> inOrder = Plans.positions(0, columns.size());
        Batch key = KeyValues.toBatch(table, columns, List.of(duplicate.key));
        return rows.find(columns, key, columns, new RowAllowance()).stream()
                .anyMatch(
                        row -> Objects.equals(KeyValues.of(inOrder, row.values()), KeyValues.of(inOrder, key.row(0))));
    }

    private static Stream<StoredRow> without(List<StoredRow> rows, List<StoredRow> others) {
        Set<List<Long>> places = others.stream().map(LaterRows::placeOf).collect(Collectors.toSet());
        return rows.stream().filter(row -> !places.contains(placeOf(row)));
    }

    private static List<Long> placeOf(StoredRow row) {
        return List.of(row.segment(), (long) row.position());
    }
}
