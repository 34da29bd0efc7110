package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work.Buckets;
import dev.tideline.dataflow.schedule.Suspicion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Chooses how many reducers a shuffle gets, from its actual size, and where they run. */
final class Reducers {

    private static final long MOST_ROWS = 2_000_000;

    /** Fetching and hashing a row costs about as much as scanning this many. */
    private static final long WEIGHT_PER_ROW = 8;

    private Reducers() {}

    static List<Unit> forRows(long rows, Query query) {
        List<Integer> nodes = healthyNodes(query);
        int self = query.host().self();
        long wanted = Math.max(
                Math.min(
                        rows / query.sizes().leastReducerRows(),
                        (long) nodes.size() * query.host().cores()),
                rows / MOST_ROWS);
        int count = Math.clamp(wanted, 1, Buckets.COUNT);
        List<Unit> units = new ArrayList<>();
        for (int reducer = 0; reducer < count; reducer++) {
            // A lone reducer's rows are best left on the gateway, which is also every reducer's last resort.
            int first = count == 1 ? self : nodes.get(reducer % nodes.size());
            List<Integer> replicas = Stream.of(
                            first,
                            nodes.get((reducer + count) % nodes.size()),
                            nodes.get((reducer + count + 1) % nodes.size()),
                            self)
                    .distinct()
                    .toList();
            Buckets buckets = new Buckets(
                    reducer * Buckets.COUNT / count,
                    (reducer + 1) * Buckets.COUNT / count,
                    WEIGHT_PER_ROW * rows / count);
            units.add(new Unit(buckets, replicas));
        }
        return units;
    }

    /** Starting after the gateway, so that different gateways use different reducers. */
    private static List<Integer> healthyNodes(Query query) {
        Suspicion suspicion = query.suspicion();
        int nodeCount = query.host().nodeCount();
        List<Integer> nodes = new ArrayList<>();
        for (int offset = 1; offset < nodeCount; offset++) {
            int node = (query.host().self() + offset) % nodeCount;
            if (!suspicion.isDown(node) && !(query.options().hedging() && suspicion.isSlow(node))) {
                nodes.add(node);
            }
        }
        return nodes.isEmpty() ? List.of(query.host().self()) : nodes;
    }
}
