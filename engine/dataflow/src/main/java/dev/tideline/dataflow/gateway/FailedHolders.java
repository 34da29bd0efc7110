package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.LinkedHashMap;
import java.util.Set;

/**
 * The nodes whose held pieces a query has lately had made again. Making a later stage's pieces again needs the earlier
 * stage's, which the same node holds too. With this, nobody waits to find that out, or gives the node more to hold.
 */
final class FailedHolders {
    private static final long LEAST_MEMORY = 100 * MILLISECOND;

    /** For each, the age of the query at which it gets another chance. The latest is last. */
    private final LinkedHashMap<Integer, Long> until = new LinkedHashMap<>();

    private final Query query;

    FailedHolders(Query query) {
        this.query = query;
    }

    /** When many look slow it is the cluster that is busy, so only the latest few are remembered. */
    void add(int node) {
        if (query.options().hedging()) {
            until.putLast(node, 4 * query.ageNanos() + LEAST_MEMORY);
        }
        if (until.size() > Math.max(1, query.nodeCount() / 8)) {
            until.pollFirstEntry();
        }
    }

    Set<Integer> nodes() {
        until.values().removeIf(age -> age < query.ageNanos());
        return until.keySet();
    }
}
