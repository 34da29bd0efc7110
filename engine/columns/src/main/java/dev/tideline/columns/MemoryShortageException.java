package dev.tideline.columns;

/** A query's own work has filled a node's memory. It may still fit if less of it runs at a time. */
public final class MemoryShortageException extends SqlException {
    MemoryShortageException(String message) {
        super(SqlState.RESOURCE_LIMIT, message);
    }
}
