package dev.tideline.columns.table;

import dev.tideline.columns.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A table's committed content at one moment. Immutable. */
public final class TableSnapshot {
    private final Table table;
    private final List<Segment> segments;
    private volatile List<ColumnStatistics> statistics;
    private final Map<Integer, ColumnStatistics> overlaps = new ConcurrentHashMap<>();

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

    /** The bounds that lie within every segment's, or {@link ColumnStatistics#EMPTY}. They tell no segments apart. */
    public ColumnStatistics overlap(int column) {
        return overlaps.computeIfAbsent(column, this::findOverlap);
    }

    private ColumnStatistics findOverlap(int column) {
        Object least = null;
        Object greatest = null;
        for (Segment segment : segments) {
            ColumnStatistics own = segment.statistics().get(column);
            if (!own.hasBounds()) {
                return ColumnStatistics.EMPTY;
            }
            least = least == null || Values.compare(own.minimum(), least) > 0 ? own.minimum() : least;
            greatest = greatest == null || Values.compare(own.maximum(), greatest) < 0 ? own.maximum() : greatest;
        }
        return least == null || Values.compare(least, greatest) > 0
                ? ColumnStatistics.EMPTY
                : new ColumnStatistics(least, greatest, 1, 0, 1);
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
