package dev.tideline.columns.table;

import java.util.Map;

/**
 * Every table, by name, as of one commit. A query reads exactly one snapshot.
 *
 * @param foreign by their ids, the files of the foreign tables that its statement names
 */
public record Snapshot(long version, Map<String, TableSnapshot> tables, Map<Long, TableStatistics> foreign) {
    public Snapshot(long version, Map<String, TableSnapshot> tables) {
        this(version, tables, Map.of());
    }
}
