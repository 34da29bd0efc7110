package dev.tideline.dataflow.gateway;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.schedule.Grid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes reduce. Any node can, so this is only about speed: one split for each, none for a node that was slow
 * lately, and stand-ins that have nothing else to do. Different gateways start at different nodes.
 */
final class ReducerPlacement {
    private static final int GATEWAY_TIMES_LEAST_ROWS = 4;

    private final List<Integer> nodes = new ArrayList<>();
    private final List<List<Integer>> standIns = new ArrayList<>();
    private final List<List<Integer>> cellmates = new ArrayList<>();

    /** Slow lately, perhaps only for a collection. They get no seat, but may take over splits once they are in favour again. */
    private final List<Integer> suspects = new ArrayList<>();

    private final int self;

    private ReducerPlacement(Query query) {
        this.self = query.host().self();
    }

    /** The gateway has a seat only if scheduling is little work by comparison, since the shuffle is large or its cores are many. */
    static ReducerPlacement inCluster(Query query, long rows) {
        int cells = Cells.count(query.nodeCount());
        if (cells > 1) {
            return inCells(query, cells);
        }
        ReducerPlacement seats = new ReducerPlacement(query);
        seats.nodes.addAll(healthy(query, 0, query.nodeCount(), seats.self + 1));
        seats.suspects.addAll(suspects(query, 0, query.nodeCount()));
        if (query.host().isLarge()
                || rows >= GATEWAY_TIMES_LEAST_ROWS * query.sizes().leastReducerRows() * query.cores()) {
            seats.nodes.add(seats.self);
        }
        return seats;
    }

    /** One seat in each cell, on its relay. Those hold a small shuffle's states, and are connected to one another already. */
    static ReducerPlacement onRelays(Query query) {
        ReducerPlacement seats = new ReducerPlacement(query);
        int cells = Cells.count(query.nodeCount());
        int own = Cells.of(seats.self, query.nodeCount());
        for (int turn = 0; turn < cells; turn++) {
            query.grid().relays((own + turn) % cells).stream()
                    .filter(node -> isAvailable(query, node)
                            && !isSlow(query, node)
                            && !query.health().isLaggard(node))
                    .findFirst()
                    .ifPresent(seats.nodes::add);
        }
        return seats;
    }

    /** A recursion's seats last for all its rounds, so a node that has only been slow lately gets one too. */
    static ReducerPlacement homes(Query query) {
        ReducerPlacement seats = inCluster(query, Long.MAX_VALUE);
        seats.nodes.addAll(seats.suspects);
        seats.suspects.clear();
        return seats;
    }

    /** For work that needs no node's data. A lone split is best done on the gateway. */
    static List<Split> anywhere(Query query, long rows, List<? extends SplitData> work) {
        ReducerPlacement seats = inCluster(query, rows);
        return IntStream.range(0, work.size())
                .mapToObj(split -> new Split(
                        work.get(split), work.size() == 1 ? List.of(seats.self) : seats.replicas(split, work.size())))
                .toList();
    }

    private static ReducerPlacement inCells(Query query, int cells) {
        ReducerPlacement seats = new ReducerPlacement(query);
        int nodeCount = query.nodeCount();
        Grid grid = new Grid(nodeCount, seats.self);
        for (int turn = 0; turn < cells; turn++) {
            int cell = (Cells.of(seats.self, nodeCount) + turn) % cells;
            int relay = grid.relays(cell).getFirst();
            int from = cell * Cells.NODES_PER_CELL;
            int to = Cells.end(cell, nodeCount);
            List<Integer> members = healthy(query, from, to, relay + 1);
            members.remove(Integer.valueOf(relay));
            int seated = Math.max(0, members.size() - 2);
            List<Integer> cellmates = Stream.concat(members.stream(), suspects(query, from, to).stream())
                    .filter(node -> node != relay)
                    .toList();
            for (int node : members.subList(0, seated)) {
                seats.nodes.add(node);
                seats.cellmates.add(cellmates);
                seats.standIns.add(members.subList(seated, members.size()));
            }
        }
        return seats;
    }

    List<Integer> nodes() {
        return nodes;
    }

    int size() {
        return Math.max(1, nodes.size());
    }

    List<Split> place(List<? extends SplitData> work) {
        List<Split> splits = new ArrayList<>();
        for (SplitData each : work) {
            List<Integer> replicas = new ArrayList<>(replicas(splits.size(), work.size()));
            // A lone reducer's rows are best left on the gateway.
            if (work.size() == 1) {
                replicas.set(0, self);
            }
            splits.add(new Split(each, replicas.stream().distinct().toList()));
        }
        return splits;
    }

    /** Where one of so many splits may run, best first. If each seat has several, all its peers may share in redoing them. */
    List<Integer> replicas(int split, int outOf) {
        if (nodes.isEmpty()) {
            return List.of(self);
        }
        int seat = split % nodes.size();
        Stream<Integer> others;
        if (outOf >= 2 * nodes.size()) {
            others = cellmates.isEmpty()
                    ? Stream.concat(nodes.stream(), suspects.stream())
                    : cellmates.get(seat).stream();
        } else if (standIns.isEmpty()) {
            others = Stream.of(split + outOf, split + outOf + 1).map(next -> nodes.get(next % nodes.size()));
        } else {
            others = standIns.get(seat).stream();
        }
        return Stream.concat(Stream.of(nodes.get(seat)), others).distinct().toList();
    }

    /**
     * Each seat is home to one stretch of buckets, so that what it made in one pass is at hand in the next. The seats
     * take turns in the list, since a scheduler deals each split to whoever has least. Neighbouring ranges have
     * different stand-ins, which are the same in every pass.
     */
    List<Split> atHomes(List<Buckets> work) {
        TreeMap<Integer, List<Split>> byTurn = new TreeMap<>();
        int[] taken = new int[size()];
        for (Buckets range : work) {
            int seat = seatOf(range);
            List<Integer> replicas = new ArrayList<>(replicas(seat, Math.max(work.size(), 2 * size())));
            Collections.rotate(replicas.subList(1, replicas.size()), range.from() / (range.to() - range.from()));
            byTurn.computeIfAbsent(taken[seat]++, _ -> new ArrayList<>()).add(new Split(range, replicas));
        }
        return byTurn.values().stream().flatMap(List::stream).toList();
    }

    int seatOf(Buckets range) {
        return (int) ((range.from() + (long) range.to()) / 2 * size() >> Buckets.POSITION_BITS);
    }

    private static List<Integer> healthy(Query query, int from, int to, int startingAt) {
        List<Integer> healthy = new ArrayList<>();
        for (int offset = 0; offset < to - from; offset++) {
            int node = from + (startingAt - from + offset) % (to - from);
            if (isAvailable(query, node) && !isSlow(query, node)) {
                healthy.add(node);
            }
        }
        return healthy;
    }

    private static List<Integer> suspects(Query query, int from, int to) {
        return IntStream.range(from, to)
                .filter(node -> isSlow(query, node)
                        && isAvailable(query, node)
                        && !query.host().saysItIsSlow(node))
                .boxed()
                .toList();
    }

    static boolean isAvailable(Query query, int node) {
        return node != query.host().self()
                && !query.host().takesNoWork(node)
                && !query.host().hasCutLinks(node)
                && !query.unfit().all().contains(node)
                && !query.health().isDown(node);
    }

    static boolean isSlow(Query query, int node) {
        return query.options().hedging() && query.health().isSlow(node);
    }
}
