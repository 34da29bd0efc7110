package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.roster.SplitSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** Which relays a coordinator hands a job to. */
public enum Branching {
    /** For a gateway. A job in one other cell, such as a redo, goes to that cell's relay too. */
    BY_CELL,

    /** For a gateway's reducers on the {@link Grid}. A column's relay need be told only of the pieces in that column. */
    BY_COLUMN,

    /** For a relay, which may have been given several cells. */
    IF_SEVERAL_CELLS,

    /** For a column's relay. */
    NONE;

    /** A job this small touches too few nodes to repay the extra hop. */
    public static final int MAX_DIRECT_SPLITS = 32;

    /** Likewise within one cell, for runs of splits that share their replicas. */
    private static final int MAX_DIRECT_RANGES = 8;

    private static final int MAX_BRANCHES = 16;

    /** Some splits, and the nodes that may relay them, best first. */
    record Limb(SplitSource splits, List<Integer> relays, boolean isColumn) {}

    /** Empty if the coordinator had best hand the splits to their replicas itself. */
    List<Limb> of(SplitSource splits, Grid grid) {
        int nodeCount = grid.nodeCount();
        if (this == NONE || Cells.count(nodeCount) == 1 || splits.size() <= MAX_DIRECT_RANGES) {
            return List.of();
        }
        boolean isLarge = splits.size() > MAX_DIRECT_SPLITS;
        if (this == BY_COLUMN && isLarge) {
            return splits.groupedBy(node -> node % Cells.NODES_PER_CELL).entrySet().stream()
                    .map(column -> new Limb(column.getValue(), grid.column(column.getKey()), true))
                    .toList();
        }
        Map<Integer, SplitSource> byCell = splits.groupedBy(node -> Cells.of(node, nodeCount));
        boolean isElsewhere = this == BY_CELL
                && splits.rangeCount() > MAX_DIRECT_RANGES
                && !byCell.containsKey(Cells.of(grid.gateway(), nodeCount));
        if (byCell.size() > 1 ? !isLarge : !isElsewhere) {
            return List.of();
        }
        int cellsPerLimb = byCell.size() <= MAX_BRANCHES ? 1 : (int) Math.ceil(Math.sqrt(byCell.size()));
        return byCell.keySet().stream()
                .gather(Gatherers.windowFixed(cellsPerLimb))
                .map(cells -> new Limb(
                        SplitSource.union(cells.stream().map(byCell::get).toList()),
                        grid.relays(cells.get(grid.gateway() % cells.size())),
                        false))
                .toList();
    }
}
