package dev.tideline.sql;

import dev.tideline.columns.table.MessageTarget;
import java.util.List;
import java.util.Optional;

/** What a statement does to a source. */
public sealed interface SourceStatement {
    /** Where in each partition reading begins. */
    sealed interface Start {
        record Earliest() implements Start {}

        record Latest() implements Start {}

        record Time(String text) implements Start {}
    }

    record Listed(String column, MessageTarget.Origin origin) {}

    /**
     * One INTO clause.
     *
     * @param columns empty for all
     * @param version the column of a KEEP GREATEST
     */
    record Into(String table, List<Listed> columns, Optional<MessageTarget.Keep> keep, Optional<String> version) {}

    record Create(
            boolean replace,
            boolean ifNotExists,
            String connection,
            String topic,
            Start start,
            List<Into> targets,
            MessageTarget.Tombstones tombstones,
            Optional<String> rejects,
            int readers)
            implements SourceStatement {}

    record Pause(boolean isPaused) implements SourceStatement {}

    record Skip(int partition, long offset) implements SourceStatement {}

    record Restart(Start start) implements SourceStatement {}

    record Give(String owner) implements SourceStatement {}

    record Drop(boolean ifExists) implements SourceStatement {}
}
