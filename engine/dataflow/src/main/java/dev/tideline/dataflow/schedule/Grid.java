package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Cells;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who does what for one gateway's queries, in a cluster of several cells. Cells are the rows of a grid, and the nodes with
 * the same place in each are a column. The gateway's own column relays. The next two stand in, and the other thirteen are
 * seats, each for a stripe of a shuffle. So whichever the gateway, a node talks to its district and its column: about 2√n peers.
 */
public record Grid(int nodeCount, int gateway) {
    public static final int SEATS_PER_CELL = Cells.NODES_PER_CELL - 3;

    private static final int FIRST_SEAT = Cells.NODES_PER_CELL - SEATS_PER_CELL;

    /** A district is about √n nodes. */
    public int cellsPerDistrict() {
        return (int) Math.max(1, Math.round(Math.sqrt(nodeCount) / Cells.NODES_PER_CELL));
    }

    public int districts() {
        return Math.ceilDiv(Cells.count(nodeCount), cellsPerDistrict());
    }

    public int districtOf(int node) {
        return Cells.of(node, nodeCount) / cellsPerDistrict();
    }

    public int seatsPerDistrict() {
        return cellsPerDistrict() * SEATS_PER_CELL;
    }

    /** The cell's nodes in the order in which they are asked to relay. */
    public List<Integer> relays(int cell) {
        return IntStream.range(0, Cells.NODES_PER_CELL)
                .mapToObj(offset -> at(cell, offset))
                .filter(node -> node != gateway)
                .toList();
    }

    /** The nodes with this place in their cells, from the gateway's cell on. */
    List<Integer> column(int place) {
        int cells = Cells.count(nodeCount);
        return IntStream.range(0, cells)
                .map(row -> (Cells.of(gateway, nodeCount) + row) % cells * Cells.NODES_PER_CELL + place)
                .filter(node -> node != gateway)
                .boxed()
                .toList();
    }

    /** Whether it is the gateway, or relays for it at some level while all is well. */
    boolean isOfRelaysColumn(int node) {
        return node == gateway || node == at(Cells.of(node, nodeCount), 0);
    }

    /** The cell in which a district has this stripe's seat. */
    public int cellOf(int district, int stripe) {
        int first = district * cellsPerDistrict();
        int cells = Math.min(cellsPerDistrict(), Cells.count(nodeCount) - first);
        return first + (Cells.of(gateway, nodeCount) + stripe / SEATS_PER_CELL) % cells;
    }

    public int seat(int district, int stripe) {
        return at(cellOf(district, stripe), FIRST_SEAT + stripe % SEATS_PER_CELL);
    }

    /** The stripe's seat, then its stand-ins, then the rest of its cell. A stand-in takes one seat, and moves no other. */
    public List<Integer> seatAndStandIns(int district, int stripe) {
        int cell = cellOf(district, stripe);
        int seat = stripe % SEATS_PER_CELL;
        int relay = at(cell, at(cell, 0) == gateway ? 1 : 0);
        return IntStream.concat(
                        IntStream.concat(
                                IntStream.of(seat(district, stripe), at(cell, 2), at(cell, 1)),
                                IntStream.range((cell + 1) * Cells.NODES_PER_CELL, Cells.end(cell, nodeCount))),
                        IntStream.range(1, SEATS_PER_CELL)
                                .map(next -> at(cell, FIRST_SEAT + (seat + next) % SEATS_PER_CELL)))
                .filter(node -> node != relay && node != gateway)
                .boxed()
                .toList();
    }

    private int at(int cell, int offset) {
        return cell * Cells.NODES_PER_CELL + (gateway + offset) % Cells.NODES_PER_CELL;
    }
}
