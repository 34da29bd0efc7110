package dev.tideline.storage.shipping;

import dev.tideline.columns.table.Cells;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who passes a borrowed file on to whom, among several cells. Every node wants the same files at the same moment, and their
 * three holders could not serve them all. The tree is the same for all files, so it needs few connections, and no two nodes
 * wait for each other. It starts from each cell's last node, since the first nodes are voters.
 */
final class LendingTree {
    private static final int CHILDREN = 4;

    /** So many cells ask the holders themselves. */
    private static final int FIRST_CELLS = 3 * CHILDREN;

    private static final int NONE = -1;

    private LendingTree() {}

    /** The nearest first. */
    static List<Integer> ancestors(int node, int nodeCount) {
        return IntStream.iterate(parent(node, nodeCount), next -> next != NONE, next -> parent(next, nodeCount))
                .boxed()
                .toList();
    }

    private static int parent(int node, int nodeCount) {
        if (Cells.count(nodeCount) == 1) {
            return NONE;
        }
        int cell = Cells.of(node, nodeCount);
        int last = Cells.end(cell, nodeCount) - 1;
        if (node < last) {
            return last - (last - node - 1) / CHILDREN;
        }
        return cell < FIRST_CELLS ? NONE : Cells.end((cell - FIRST_CELLS) / CHILDREN, nodeCount) - 1;
    }
}
