package dev.tideline.columns.table;

import java.util.Map;

/** Every table, by name, as of one commit. A query reads exactly one snapshot. */
public record Snapshot(long version, Map<String, TableSnapshot> tables) {}
