package dev.tideline.plan.source;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableStatistics;
import java.util.Optional;

/**
 * Where a scan's rows come from. A source is plain data, which travels with the plan, and it stands for the same rows
 * for as long as the query runs. CONTRIBUTING.md says how to add one.
 */
public sealed interface TableSource permits StoredSource, SeriesSource, FileSource {

    TableSource STORED = new StoredSource();

    /** Empty if nothing is known. */
    Optional<TableStatistics> statistics(Table table, Snapshot snapshot);

    /** All its rows: how they are cut up, and how they are distributed. The planner drops what a filter rules out. */
    ScanInput splits(Table table, Snapshot snapshot);
}
