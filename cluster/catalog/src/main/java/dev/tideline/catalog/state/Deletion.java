package dev.tideline.catalog.state;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;

/**
 * Rows that a commit has deleted. It is no part of the catalog: a node only remembers the latest that it has applied.
 */
public record Deletion(long table, long segment, RowSet rows) {
    public static String conflictIn(Table table) {
        return "it changed or deleted the same rows of \"" + table.name() + "\"";
    }
}
