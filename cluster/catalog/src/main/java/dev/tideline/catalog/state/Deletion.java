package dev.tideline.catalog.state;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;

/**
 * Rows that a commit has deleted. It is no part of the catalog: a node only remembers the latest that it has applied.
 *
 * @param segment without its statistics or its mask
 */
public record Deletion(long table, Segment segment, RowSet rows) {
    public static String conflictIn(Table table) {
        return "it changed or deleted the same rows of \"" + table.name() + "\"";
    }
}
