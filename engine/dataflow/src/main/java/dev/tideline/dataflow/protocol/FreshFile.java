package dev.tideline.dataflow.protocol;

import dev.tideline.columns.table.Cells;
import java.util.List;

/**
 * A fresh segment, of which each split that is cut by key reads its own partition's rows. The job names it once for all
 * of them, and a node that has no copy borrows one.
 */
public record FreshFile(SplitData.Morsel whole, List<Integer> holders) {
    public FreshFile {
        holders.forEach(node -> ClaimedCounts.within(node, 0, Cells.MOST_NODES, "A node's number"));
    }
}
