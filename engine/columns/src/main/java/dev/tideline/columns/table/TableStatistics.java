package dev.tideline.columns.table;

/** What is known of a table without reading it. Counts and bounds must be true, since answers may rest on them. */
public interface TableStatistics {

    long rows();

    /** By the column's ordinal. */
    ColumnStatistics statistics(int column);

    /** How many parts there are, of which {@link ColumnStatistics#distinctHint} describes one. */
    int parts();
}
