package dev.tideline.columns;

/** A value has passed a fixed limit. Unlike a shortage of memory, that would happen again on any node at any time. */
public class ValueTooLargeException extends SqlException {
    public ValueTooLargeException(String message) {
        super(SqlState.RESOURCE_LIMIT, message);
    }
}
