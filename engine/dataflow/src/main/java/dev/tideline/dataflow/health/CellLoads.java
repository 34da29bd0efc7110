package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.NodeLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** How busy each cell's usual node is, as its relays last said. A relay is slow only if it is slower than its cell. */
public final class CellLoads {
    private static final long MEMORY = 5 * SECOND;
    private static final long LEAST_BUSY_PATIENCE = 50 * MILLISECOND;

    /** A second relay's work waits behind that of every query in the cell. */
    private static final long PATIENCE_PER_QUERY = 10 * MILLISECOND;

    /** A relay that stands in for a laggard has yet to learn that it is one. */
    private static final long LEAST_LAGGARD_MEMORY = SECOND;

    private static final double BEHIND = 1.6;
    private static final double MOST_SLOWNESS = 6;

    private record Heard(NodeLoad load, long at) {}

    private final LongSupplier clock;
    private final PeerLoads peers;
    private final Map<Integer, Heard> cells = new HashMap<>();

    /** By cell, when each was last named. */
    private final Map<Integer, Map<Integer, Long>> laggards = new HashMap<>();

    /** For each cell, how long its scans have lately taken over the median cell's. */
    private final Map<Integer, Double> slowness = new HashMap<>();

    CellLoads(LongSupplier clock, PeerLoads peers) {
        this.clock = clock;
        this.peers = peers;
    }

    public void note(int cell, int relay, NodeLoad load) {
        cells.put(cell, new Heard(load, clock.getAsLong()));
        peers.note(relay, load);
    }

    /**
     * For how much longer than usual its relay may be silent. A second relay has the same nodes do all the work again, so
     * in a busy cell it would make the next relay later still.
     */
    public long extraPatience(int cell) {
        NodeLoad load = of(cell);
        return load.isLight() && peers.haveSpareTime()
                ? 0
                : LEAST_BUSY_PATIENCE
                        + PATIENCE_PER_QUERY * load.queries()
                        + Math.max(peers.extraPatience(), PeerLoads.patienceFor(load));
    }

    /** Whether it is far busier than most, so that work which can run anywhere should not run there. */
    public boolean isBehind(int cell) {
        NodeLoad load = of(cell);
        return !load.isLight() && (slowness.getOrDefault(cell, 1.0) > BEHIND || peers.lagsMore(load));
    }

    /** Takes how long each cell was at its part of one scan. */
    public void noteScan(Map<Integer, Long> nanosByCell) {
        long[] all =
                nanosByCell.values().stream().mapToLong(nanos -> nanos).sorted().toArray();
        nanosByCell.forEach((cell, nanos) -> {
            double latest = Math.min((double) nanos / Math.max(1, all[(all.length - 1) / 2]), MOST_SLOWNESS);
            slowness.put(cell, (latest + 2 * slowness.getOrDefault(cell, 1.0)) / 3);
        });
    }

    /** Where a cell's relays and combiners had best run: in itself, or if it is behind, in the next that is as quick as most. */
    public int helperOf(int cell, int cellCount) {
        for (int step = 1; step < cellCount && isBehind(cell); step++) {
            int other = (cell + step) % cellCount;
            if (slowness.getOrDefault(other, 1.0) <= 1 && !isBehind(other)) {
                return other;
            }
        }
        return cell;
    }

    public void noteLaggards(int cell, List<Integer> nodes) {
        long now = clock.getAsLong();
        Map<Integer, Long> known = laggards.computeIfAbsent(cell, _ -> new HashMap<>());
        known.values().removeIf(namedAt -> now - namedAt > LEAST_LAGGARD_MEMORY);
        nodes.forEach(node -> known.put(node, now));
    }

    Set<Integer> laggardsOf(int cell) {
        return laggards.getOrDefault(cell, Map.of()).keySet();
    }

    private NodeLoad of(int cell) {
        Heard heard = cells.get(cell);
        return heard == null || clock.getAsLong() - heard.at() > MEMORY ? peers.usual() : heard.load();
    }
}
