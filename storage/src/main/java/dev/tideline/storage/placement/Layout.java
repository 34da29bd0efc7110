package dev.tideline.storage.placement;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.columns.table.Cells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Deals partitions to nodes by replaying the cluster's growth: start with three nodes, add one at a
 * time, and each time move just enough to even out the load. So the layout for one more node is, by
 * construction, the last one with few changes.
 */
final class Layout {
    /** Its sequence is fixed by the Java specification, so every node draws the same. */
    private final Random random;

    private final int[][] homes;
    private final List<List<Integer>> partitionsOfNode = new ArrayList<>();
    private final int[] copiesInCell;

    /** The three home nodes of each partition. */
    static int[][] homes(int partitions, int nodes) {
        Layout layout = new Layout(partitions, nodes);
        while (layout.nodes() < nodes) {
            layout.addNode();
        }
        return layout.homes;
    }

    private Layout(int partitions, int finalNodes) {
        random = new Random(partitions);
        homes = new int[partitions][COPIES];
        copiesInCell = new int[Cells.count(finalNodes)];
        copiesInCell[0] = partitions * COPIES;
        for (int node = 0; node < COPIES; node++) {
            partitionsOfNode.add(new ArrayList<>());
            for (int partition = 0; partition < partitions; partition++) {
                homes[partition][node] = node;
                partitionsOfNode.get(node).add(partition);
            }
        }
    }

    private void addNode() {
        int cellsBefore = cells();
        partitionsOfNode.add(new ArrayList<>());
        if (cells() > cellsBefore) {
            splitLastCell();
        }
        evenOutCells();
        for (int cell = 0; cell < cells(); cell++) {
            evenOutNodes(cell);
        }
    }

    /** A partition that now straddles two cells joins the one that has most of its copies. */
    private void splitLastCell() {
        Arrays.fill(copiesInCell, 0);
        for (int[] home : homes) {
            Arrays.stream(home).forEach(node -> copiesInCell[cellOf(node)]++);
        }
        for (int partition = 0; partition < homes.length; partition++) {
            int[] home = homes[partition];
            gather(partition, cellOf(home[0]) == cellOf(home[1]) ? cellOf(home[0]) : cellOf(home[2]));
        }
    }

    /** Moves whole partitions for as long as that brings the cells' loads per node closer. */
    private void evenOutCells() {
        while (true) {
            int fullest = 0;
            int emptiest = 0;
            for (int cell = 1; cell < cells(); cell++) {
                fullest = loadPerNode(cell, -0.5) > loadPerNode(fullest, -0.5) ? cell : fullest;
                emptiest = loadPerNode(cell, 0.5) < loadPerNode(emptiest, 0.5) ? cell : emptiest;
            }
            if (loadPerNode(fullest, -0.5) <= loadPerNode(emptiest, 0.5)) {
                return;
            }
            gather(anyPartitionOf(busiestNode(fullest)), emptiest);
        }
    }

    private void evenOutNodes(int cell) {
        while (true) {
            int busiest = busiestNode(cell);
            int idlest = idlestNode(cell, new int[0]);
            if (load(busiest) - load(idlest) <= 1) {
                return;
            }
            int partition = anyPartitionOf(busiest);
            if (!contains(homes[partition], idlest)) {
                move(partition, busiest, idlest);
            }
        }
    }

    /** Brings all of a partition's copies into one cell. */
    private void gather(int partition, int cell) {
        for (int node : homes[partition]) {
            if (cellOf(node) != cell) {
                move(partition, node, idlestNode(cell, homes[partition]));
            }
        }
    }

    private void move(int partition, int from, int to) {
        int[] home = homes[partition];
        Arrays.setAll(home, copy -> home[copy] == from ? to : home[copy]);
        List<Integer> held = partitionsOfNode.get(from);
        held.set(held.lastIndexOf(partition), held.getLast());
        held.removeLast();
        partitionsOfNode.get(to).add(partition);
        copiesInCell[cellOf(from)]--;
        copiesInCell[cellOf(to)]++;
    }

    /** Drawn at random, which spreads each node's partners, and put last, where a move finds it at once. */
    private int anyPartitionOf(int node) {
        List<Integer> held = partitionsOfNode.get(node);
        Collections.swap(held, random.nextInt(held.size()), held.size() - 1);
        return held.getLast();
    }

    private int busiestNode(int cell) {
        return bestNode(cell, 1, new int[0]);
    }

    private int idlestNode(int cell, int[] excluded) {
        return bestNode(cell, -1, excluded);
    }

    /** The search starts anywhere, so that ties do not always pair the same nodes. */
    private int bestNode(int cell, int direction, int[] excluded) {
        int size = size(cell);
        int start = random.nextInt(size);
        int best = -1;
        for (int step = 0; step < size; step++) {
            int node = cell * Cells.NODES_PER_CELL + (start + step) % size;
            if (!contains(excluded, node) && (best < 0 || direction * load(node) > direction * load(best))) {
                best = node;
            }
        }
        return best;
    }

    private double loadPerNode(int cell, double extraPartitions) {
        return (copiesInCell[cell] + extraPartitions * COPIES) / size(cell);
    }

    private int load(int node) {
        return partitionsOfNode.get(node).size();
    }

    private int size(int cell) {
        return cell == cells() - 1 ? nodes() - cell * Cells.NODES_PER_CELL : Cells.NODES_PER_CELL;
    }

    private int cellOf(int node) {
        return Cells.of(node, nodes());
    }

    private int cells() {
        return Cells.count(nodes());
    }

    private int nodes() {
        return partitionsOfNode.size();
    }

    private static boolean contains(int[] nodes, int wanted) {
        for (int node : nodes) {
            if (node == wanted) {
                return true;
            }
        }
        return false;
    }
}
