package dev.tideline.columns.table;

/** What a statement deletes from one segment. */
public record DeletedRows(long segment, RowSet rows) {}
