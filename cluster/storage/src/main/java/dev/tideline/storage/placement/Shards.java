package dev.tideline.storage.placement;

import dev.tideline.columns.table.Segment;

/** Deals out the rows of a partition that would keep three nodes busy long after the others are done. */
public final class Shards {
    /** Rows are dealt in stretches as long as the largest untiled segment, so that compaction rarely moves any. */
    public static final int STRETCH_ROWS = Segment.MOST_UNTILED_ROWS;

    /** Three replicas share a partition's work, so up to this many fair shares still leave them slack. */
    private static final int FAIR_SHARES_PER_SHARD = 2;

    private Shards() {}

    /** A power of two unless capped, so that it seldom changes while a table grows. */
    public static int count(long partitionRows, long tableRows, int nodes) {
        long shardRows = Math.max(STRETCH_ROWS, FAIR_SHARES_PER_SHARD * tableRows / nodes);
        if (partitionRows <= shardRows) {
            return 1;
        }
        long needed = Math.ceilDiv(partitionRows, shardRows);
        return (int) Math.min(Long.highestOneBit(needed - 1) * 2, Math.ceilDiv(nodes, Placement.COPIES));
    }

    /** The shard of a segment of {@code rows} rows that follows {@code rowsBefore} in its partition. */
    public static int of(long rowsBefore, int rows, int shards) {
        return (int) ((rowsBefore + rows / 2) / Math.max(STRETCH_ROWS, rows) % shards);
    }
}
