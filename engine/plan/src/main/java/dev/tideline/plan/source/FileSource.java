package dev.tideline.plan.source;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A foreign table. Its files may be very many, so their listing stays on the gateway, in the statement's snapshot.
 *
 * @param fields for each column, what it is read from
 * @param byFieldId whether those are Iceberg's fields, and not names
 */
public record FileSource(long location, List<String> fields, boolean byFieldId) implements TableSource {
    @Override
    public Optional<TableStatistics> statistics(Table table, Snapshot snapshot) {
        return Optional.ofNullable(snapshot.foreign().get(table.id()));
    }

    @Override
    public ScanInput splits(Table table, Snapshot snapshot) {
        return new ScanInput.Anywhere(Collections.unmodifiableList(
                ((FileListing) statistics(table, snapshot).orElseThrow()).splits()));
    }
}
