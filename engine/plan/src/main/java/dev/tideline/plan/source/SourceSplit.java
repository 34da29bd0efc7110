package dev.tideline.plan.source;

import dev.tideline.columns.table.ColumnStatistics;

/** Some of a source's rows, the same on any node and at any attempt. It is plain data, and is sent to the worker that is to read it. */
public sealed interface SourceSplit permits SeriesSource.Part, FileSplit {

    /** Need not be exact. It should be read in well under a second, since a split is retried and hedged as a whole. */
    long rows();

    /** By the column's ordinal. It must be true: a split is not read if this shows that no row of it is wanted. */
    ColumnStatistics statistics(int column);
}
