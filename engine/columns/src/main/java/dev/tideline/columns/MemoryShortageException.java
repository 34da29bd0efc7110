package dev.tideline.columns;

/** A query's own work has filled a node's memory. It may still fit if less of it runs at a time. */
public sealed class MemoryShortageException extends SqlException permits FullHeapException {
    MemoryShortageException(String message) {
        super(SqlState.RESOURCE_LIMIT, message);
    }
}
