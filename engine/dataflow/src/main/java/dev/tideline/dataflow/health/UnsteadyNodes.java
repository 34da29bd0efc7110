package dev.tideline.dataflow.health;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The nodes of this one's cell that keep stopping for a moment, as on a crowded host. No stop is long enough to repay a
 * hedge, but among hundreds of nodes every stage would wait for one. It goes by each node's own word of its usual lag.
 * Lives on the control thread.
 */
final class UnsteadyNodes {
    private static final long LEAST_LAG = MILLISECOND;
    private static final int TIMES_MEDIAN = 2;
    private static final int NODES_PER_UNSTEADY = 4;
    private static final long VERDICT_LIFE = 100 * MILLISECOND;
    private static final long ASK_AGAIN = 2 * SECOND;

    private record Heard(long lagNanos, long at) {}

    private static final Heard NOTHING = new Heard(0, PeerState.NEVER);

    private final Host host;

    private final Map<Integer, Heard> heard = new HashMap<>();
    private List<Integer> found = List.of();
    private long foundAt = PeerState.NEVER;

    UnsteadyNodes(Host host) {
        this.host = host;
    }

    void note(int node, long usualLagNanos) {
        heard.put(node, new Heard(usualLagNanos, host.nanos()));
    }

    /** True at most once in a while, for another node of this cell that has not said its lag lately. */
    boolean isTimeToAsk(int node) {
        int nodeCount = host.nodeCount();
        boolean isDue = Cells.count(nodeCount) > 1
                && node != host.self()
                && Cells.of(node, nodeCount) == Cells.of(host.self(), nodeCount)
                && host.nanos() - heard.getOrDefault(node, NOTHING).at() >= ASK_AGAIN;
        if (isDue) {
            note(node, lagOf(node));
        }
        return isDue;
    }

    /** None in a cluster of one cell. */
    List<Integer> all() {
        if (Cells.count(host.nodeCount()) > 1 && host.nanos() - foundAt > VERDICT_LIFE) {
            foundAt = host.nanos();
            note(host.self(), host.usualLagNanos());
            found = find();
        }
        return found;
    }

    private List<Integer> find() {
        int cell = Cells.of(host.self(), host.nodeCount());
        List<Integer> worstFirst = IntStream.range(cell * Cells.NODES_PER_CELL, Cells.end(cell, host.nodeCount()))
                .boxed()
                .sorted(Comparator.comparingLong(this::lagOf).reversed())
                .toList();
        long most = LEAST_LAG + TIMES_MEDIAN * lagOf(worstFirst.get(worstFirst.size() / 2));
        return worstFirst.stream()
                .limit(worstFirst.size() / NODES_PER_UNSTEADY)
                .filter(node -> lagOf(node) > most)
                .toList();
    }

    private long lagOf(int node) {
        return heard.getOrDefault(node, NOTHING).lagNanos();
    }
}
