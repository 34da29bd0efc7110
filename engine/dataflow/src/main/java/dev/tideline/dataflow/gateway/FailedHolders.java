package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * The nodes whose held pieces a query has lately had made again. Making a later stage's pieces again needs the earlier
 * stage's, which the same node holds too. With this, nobody waits to find that out, or gives the node more to hold.
 *
 * <p>A collector's pause looks just like the start of worse, and doing without a node for the rest of a query costs far
 * more than the pause did. So a node that failed by falling silent is forgiven as soon as it answers promptly again.
 */
final class FailedHolders {
    private static final long LEAST_MEMORY = 100 * MILLISECOND;
    private static final int MAX_REMEMBERED = 16;

    /** For each, the least age of the query at which it gets another chance. The latest is last. */
    private final LinkedHashMap<Integer, Long> until = new LinkedHashMap<>();

    private final List<Shuffle> shuffles = new ArrayList<>();
    private final Query query;

    FailedHolders(Query query) {
        this.query = query;
    }

    void watch(Shuffle shuffle) {
        if (!shuffle.isInPlace()) {
            shuffles.add(shuffle);
        }
    }

    /**
     * Makes again now what the node holds for stages that have yet to start. Beside a running stage, a redo fills cores
     * that would stand idle at its end. Afterwards it would be a stage of its own, and an uneven one.
     */
    void remakeAhead(int node) {
        boolean lost = query.health().isDown(node);
        List<MapOutput> untaken = shuffles.stream()
                .flatMap(shuffle -> shuffle.untakenOn(node).stream())
                .filter(holding -> !holding.isBeingRemade() && (lost || !holding.isNotWorthMoving()))
                .toList();
        if (!untaken.isEmpty() && (lost || addIfAffordable(node))) {
            untaken.forEach(holding -> holding.remake(lost, () -> {}));
        }
    }

    /** Gives up a node that only seems slow, if the query can afford to. Returns whether it is given up. */
    boolean addIfAffordable(int node) {
        if (!nodes().contains(node)
                && !query.redoBudget()
                        .allows(
                                node,
                                query.ageNanos(),
                                query.health().stuttering().contains(node))) {
            return false;
        }
        add(node);
        return true;
    }

    /** When many look slow it is the cluster that is busy, so only the latest few are remembered. */
    void add(int node) {
        if (!query.options().hedging() || nodes().contains(node)) {
            return;
        }
        until.put(node, (query.health().isPrompt(node) ? 4 : 1) * query.ageNanos() + LEAST_MEMORY);
        query.health().overtaken(node);
        if (until.size() > Math.clamp(query.nodeCount() / 8, 1, MAX_REMEMBERED)) {
            until.pollFirstEntry();
        }
    }

    Set<Integer> nodes() {
        until.entrySet()
                .removeIf(entry ->
                        entry.getValue() < query.ageNanos() && !query.health().isSlow(entry.getKey()));
        return until.keySet();
    }
}
