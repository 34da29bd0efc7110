package dev.tideline.plan.placement;

import dev.tideline.columns.table.Segment;

/**
 * How large the cluster is, and how much may be put in one place. None of this can change an answer.
 *
 * @param mostSplitRows a larger partition is cut into key ranges, since redoing it would take too long
 * @param mostSplitBytes what a co-located step may keep of one partition
 * @param mostGatewayGroups more groups are merged by reducers
 * @param mostGatewayRows a larger input is joined, windowed or compared by workers
 * @param mostBroadcastRows a larger right side is shuffled
 * @param mostKeptBytes a larger broadcast is not kept by the nodes, and so is sent only where a shuffle would cost more
 * @param mostGatheredEdges a recursion over more edges goes to them
 * @param mostRowsWrittenByGateway a larger result is stored by the workers
 */
public record Capacity(
        int nodes,
        int coresPerNode,
        long mostSplitRows,
        long mostSplitBytes,
        long mostGatewayGroups,
        long mostGatewayRows,
        long mostBroadcastRows,
        long mostKeptBytes,
        long mostGatheredEdges,
        long mostRowsWrittenByGateway) {

    int mostSegmentRows() {
        return Math.clamp(mostSplitRows, 1, Segment.MOST_UNTILED_ROWS);
    }
}
