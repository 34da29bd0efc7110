package dev.tideline.dataflow.soundness;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.plan.certificate.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One run of real engines in which the nodes that hold data wake one after another. Messages are often
 * repeated and tasks often fail, so most pieces are offered more than once.
 *
 * @param early the rows that had reached the client before the last node woke
 */
record Arrival(List<List<Object>> early, Client client) {
    /** Thresholds so low that even tiny tables are broadcast, or shuffled, as large ones would be. */
    static final List<Sizes> LAYOUTS = List.of(
            Sizes.USUAL,
            new Sizes(20, 1000, 1000, 0, 0, 1000, 20, 1 << 20, Memory.USUAL),
            new Sizes(20, 1000, 2, 0, 0, 0, 20, 1 << 20, Memory.USUAL));

    private static final long TURN = 2 * SECOND;

    /** Little enough for a runaway recursion to use up. */
    private static final long MEMORY_BYTES = 16 << 20;

    static Arrival of(
            Certificate certificate,
            Dataset dataset,
            Snapshot snapshot,
            List<Integer> wakingOrder,
            Sizes sizes,
            long seed) {
        SimulatedCluster cluster = new SimulatedCluster(
                seed, 5, dataset, snapshot, sizes, new SimulatedCluster.Network(0, 0.5, 0), MEMORY_BYTES);
        for (int turn = 1; turn < wakingOrder.size(); turn++) {
            cluster.node(wakingOrder.get(turn)).pause(turn * TURN);
        }
        Client client = new Client(
                cluster, 0, certificate, new QueryOptions(false, true, 0.1, Duration.ofSeconds(30)), 20 * MILLISECOND);
        cluster.runUntil(client::isOver, (wakingOrder.size() - 1) * TURN - 1);
        List<List<Object>> early = new ArrayList<>(client.rows());
        cluster.runUntil(client::isOver, 60 * SECOND);
        return new Arrival(early, client);
    }
}
