package dev.tideline.storage.placement;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.columns.table.Cells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes that take copies at one moment, with their racks. A partition stays within a <em>district</em>. That is a
 * cell, unless the cell is half drained or mostly in one rack; then it is joined with its neighbours.
 */
final class Site {
    /** In place of the rack of a node that takes no copies. */
    static final int ABSENT = -1;

    private static final int SMALLEST_DISTRICT = Cells.NODES_PER_CELL / 2;

    /** Keeping copies apart loads the nodes of small racks. In a district, it may not load them more than this. */
    private static final double MOST_OVERLOAD = 1.15;

    private final int[] racks;
    private final int rackNumbers;
    private final int mostPerRack;
    private final List<int[]> districts = new ArrayList<>();
    private final int[] districtOfNode;

    /** @param racks by node. A node whose rack has no name is alone in one. */
    Site(int[] racks) {
        this.racks = racks;
        this.rackNumbers = Arrays.stream(racks).max().orElseThrow() + 1;
        long different = Arrays.stream(racks)
                .filter(rack -> rack != ABSENT)
                .distinct()
                .limit(COPIES)
                .count();
        this.mostPerRack = Math.ceilDiv(COPIES, (int) different);
        this.districtOfNode = new int[racks.length];
        List<Integer> borders = borders();
        for (int district = 0; district + 1 < borders.size(); district++) {
            districts.add(present(borders.get(district), borders.get(district + 1)));
            Arrays.fill(districtOfNode, borders.get(district), borders.get(district + 1), district);
        }
    }

    int nodes() {
        return racks.length;
    }

    boolean isPresent(int node) {
        return racks[node] != ABSENT;
    }

    /** How many copies of a partition one rack may hold: one, unless there are fewer than three racks. */
    int mostPerRack() {
        return mostPerRack;
    }

    /** A node that this site does not know yet shares a rack with none. */
    boolean shareRack(int node, int other) {
        return other < racks.length && racks[node] == racks[other];
    }

    /** The present nodes of each district. */
    List<int[]> districts() {
        return districts;
    }

    int districtOf(int node) {
        return districtOfNode[node];
    }

    private List<Integer> borders() {
        List<Integer> borders = new ArrayList<>(List.of(0));
        Tally open = new Tally();
        for (int cell = 1; cell < Cells.count(nodes()); cell++) {
            int border = cell * Cells.NODES_PER_CELL;
            open.add(border - Cells.NODES_PER_CELL, border);
            if (open.suffices()) {
                borders.add(border);
                open = new Tally();
            }
        }
        Tally last = new Tally();
        last.add(borders.getLast(), nodes());
        while (borders.size() > 1 && !last.suffices()) {
            int end = borders.removeLast();
            last.add(borders.getLast(), end);
        }
        borders.add(nodes());
        return borders;
    }

    private int[] present(int first, int end) {
        return IntStream.range(first, end).filter(this::isPresent).toArray();
    }

    /** Counts the nodes of a would-be district. */
    private final class Tally {
        private final short[] inRack = new short[rackNumbers];
        private int size;
        private int largest;
        private int secondLargest;

        void add(int first, int end) {
            for (int node = first; node < end; node++) {
                if (isPresent(node)) {
                    size++;
                    int grown = ++inRack[racks[node]];
                    // A rack that passes the largest either was the largest, or was level with it and leaves it second.
                    secondLargest = grown > largest ? secondLargest : Math.max(secondLargest, grown);
                    largest = Math.max(largest, grown);
                }
            }
        }

        boolean suffices() {
            return size >= SMALLEST_DISTRICT
                    && canBear(size - largest, COPIES - mostPerRack)
                    && canBear(size - largest - secondLargest, COPIES - 2 * mostPerRack);
        }

        private boolean canBear(int nodes, int copiesOfEachPartition) {
            return MOST_OVERLOAD * nodes * COPIES >= size * copiesOfEachPartition;
        }
    }
}
