package dev.tideline.columns.table;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A table's committed content at one moment. Immutable. */
public final class TableSnapshot {
    private final Table table;
    private final List<Segment> segments;
    private volatile List<ColumnStatistics> statistics;

    /** Takes the segments in the order in which their rows arrived. */
    public TableSnapshot(Table table, List<Segment> segments) {
        this.table = table;
        this.segments = segments;
    }

    public Table table() {
        return table;
    }

    public List<Segment> segments() {
        return segments;
    }

    public long rows() {
        return statistics(0).rows();
    }

    public ColumnStatistics statistics(int column) {
        if (statistics == null) {
            statistics = mergeStatistics();
        }
        return statistics.get(column);
    }

    private List<ColumnStatistics> mergeStatistics() {
        List<ColumnStatistics> merged =
                new ArrayList<>(Collections.nCopies(table.columns().size(), ColumnStatistics.EMPTY));
        for (Segment segment : segments) {
            for (int column = 0; column < merged.size(); column++) {
                merged.set(column, merged.get(column).merge(segment.statistics().get(column)));
            }
        }
        return merged;
    }
}
