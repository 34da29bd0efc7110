package dev.tideline.plan.source;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.table.TableStatistics;
import java.util.Optional;

/** One of the cluster's own tables, as the query's snapshot has it. */
public record StoredSource() implements TableSource {

    /** The table's content, if the snapshot has that very table. */
    public static Optional<TableSnapshot> content(Table table, Snapshot snapshot) {
        return Optional.ofNullable(snapshot.tables().get(table.name()))
                .filter(found -> found.table().id() == table.id());
    }

    @Override
    public Optional<TableStatistics> statistics(Table table, Snapshot snapshot) {
        return content(table, snapshot).map(TableStatistics.class::cast);
    }

    @Override
    public ScanInput splits(Table table, Snapshot snapshot) {
        TableSnapshot content = snapshot.tables().get(table.name());
        return new ScanInput.Segments(content, content.segments());
    }
}
