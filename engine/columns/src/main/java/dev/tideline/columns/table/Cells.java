package dev.tideline.columns.table;

/**
 * Nodes form cells of neighbouring numbers. A segment's replicas are placed in one cell, so a query
 * can hand a whole cell's work to one of its nodes. Only speed depends on that.
 */
public final class Cells {
    public static final int NODES_PER_CELL = 16;

    /** A shuffle among more nodes takes two hops. */
    public static final int MOST_DIRECT_HOLDERS = 2 * NODES_PER_CELL;

    /** Far more than any cluster has. A message that claims more is refused. */
    public static final int MOST_NODES = 1 << 20;

    private Cells() {}

    /** How many cells nodes 0 to {@code nodeCount - 1} form. The last one takes the remainder. */
    public static int count(int nodeCount) {
        return Math.max(1, nodeCount / NODES_PER_CELL);
    }

    /** The number after its last node's. */
    public static int end(int cell, int nodeCount) {
        return cell == count(nodeCount) - 1 ? nodeCount : (cell + 1) * NODES_PER_CELL;
    }

    public static int of(int node, int nodeCount) {
        return Math.min(node / NODES_PER_CELL, count(nodeCount) - 1);
    }
}
