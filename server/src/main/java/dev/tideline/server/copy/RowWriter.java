package dev.tideline.server.copy;

import java.io.IOException;
import java.util.List;

/** Writes one result in some {@link OutputFormat}. */
public interface RowWriter {
    /** Values are in PostgreSQL's text forms, or null. */
    void row(String[] values) throws IOException;

    /** No more rows are ready, so any that were held back should be written. */
    default void pause() throws IOException {}

    /** Called only if the result is final. */
    default void finish() throws IOException {}

    /** What the reader of a finished result should know about it. */
    default List<String> notices() {
        return List.of();
    }
}
