package dev.tideline.columns.table;

import java.util.List;

/**
 * The catalog's record of an immutable file of rows, all from one partition.
 *
 * @param checksum identifies the file's whole content, so that no other file can pass for it
 * @param replicas the nodes believed to hold a good copy
 */
public record Segment(
        long id,
        long checksum,
        int partition,
        int rows,
        long bytes,
        List<ColumnStatistics> statistics,
        List<Integer> replicas) {
    /** Writes make no larger segment. A larger one is the work of compaction, and has tiles if its table has a key. */
    public static final int MOST_UNTILED_ROWS = 1 << 20;

    /** What one column's statistics take as objects. */
    private static final long STATISTICS_BYTES = 96;

    public Segment {
        boolean isPacked = statistics instanceof PackedStatistics || statistics instanceof SegmentPage.Statistics;
        if (!isPacked && statistics != null && statistics.size() >= PackedStatistics.FEWEST_COLUMNS) {
            statistics = PackedStatistics.of(rows, statistics);
        }
    }

    /** Roughly what its statistics take in memory, before they are put in a page. */
    public long statisticsBytes() {
        return statistics instanceof PackedStatistics packed ? packed.bytes() : STATISTICS_BYTES * statistics.size();
    }

    public Segment withReplicas(List<Integer> changed) {
        return new Segment(id, checksum, partition, rows, bytes, statistics, changed);
    }

    Segment withStatistics(List<ColumnStatistics> changed) {
        return new Segment(id, checksum, partition, rows, bytes, changed, replicas);
    }
}
