package dev.tideline.storage.trail;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.Widening;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Where a table's columns are in a file that was written after alterations which have been given up.
 *
 * @param shared how many of the file's first columns are the table's, at most
 * @param widened by column, the one that took its place. A purge leaves the values only there.
 */
public record KeptColumns(int shared, Map<Integer, Wider> widened) {
    /** A column of the file. */
    public record Wider(int column, Type type) {}

    /** Of a file that was made from this one, and whose own note says that. */
    KeptColumns then(KeptColumns later) {
        return new KeptColumns(Math.min(shared, later.shared), later.widened);
    }

    /** Gives the table's columns to rows of the file that are older than those alterations. */
    public Batch restore(Table table, Batch rows) {
        return OlderRows.complete(
                table,
                new Batch(
                        rows.size(),
                        IntStream.range(0, Math.min(shared, rows.columns().size()))
                                .mapToObj(column -> values(
                                        rows, column, table.column(column).type()))
                                .toList()));
    }

    private Vector values(Batch rows, int column, Type type) {
        Wider wider = widened.get(column);
        return wider == null || wider.column() >= rows.columns().size()
                ? rows.column(column)
                : new Widening(type, wider.type()).undo(values(rows, wider.column(), wider.type()));
    }
}
