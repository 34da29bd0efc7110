package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Queries of the {@link Graph} in a simulated cluster, with and without faults. */
final class GraphRuns {
    static final Graph GRAPH = new Graph();
    private static final int HELD_BACK = 7;

    private GraphRuns() {}

    /**
     * Checks the answer against the reference query's, under this seed's faults, and that all memory is given back.
     *
     * @param oneLargeIn one seed in so many has forty nodes, and the others eight
     */
    static Client withFaults(
            long seed,
            String sql,
            String reference,
            int oneLargeIn,
            int mishaps,
            Function<SplittableRandom, Sizes> sizes) {
        SplittableRandom random = new SplittableRandom(seed);
        int nodes = random.nextInt(oneLargeIn) == 0 ? 40 : 8;
        Snapshot snapshot = GRAPH.place(seed, nodes);
        Network network = random.nextBoolean() ? Network.RELIABLE : new Network(0.01, 0.1, 0.02);
        SimulatedCluster cluster =
                new SimulatedCluster(seed, nodes, GRAPH.dataset, snapshot, sizes.apply(random), network);
        Mishaps.schedule(cluster, random, mishaps);
        QueryOptions options = new QueryOptions(
                random.nextInt(6) == 0, random.nextInt(4) > 0, random.nextInt(3) * 0.1, Duration.ofSeconds(30));
        Client client = run(cluster, snapshot, sql, options);

        assertThat(client.error()).as("seed %d", seed).isNull();
        assertThat(Scenario.bag(client.rows())).as("seed %d", seed).isEqualTo(GRAPH.answer(reference));
        cluster.runUntil(() -> false, 20 * SECOND);
        assertThat(cluster.nodes()).as("memory held, seed %d", seed).allMatch(node -> node.reservedBytes() == 0);
        return client;
    }

    /** Checks that while one partition's replicas are paused, the client gets all that the others prove, and then the error. */
    static Client withAPartitionHeld(String sql, Sizes sizes, long pauseNanos) {
        Snapshot snapshot = GRAPH.dataset.place(segment -> segment.partition() == HELD_BACK
                ? List.of(5, 6, 7)
                : List.of(segment.partition() % 5, (segment.partition() + 1) % 5, 5 + segment.partition() % 3));
        SimulatedCluster cluster = new SimulatedCluster(1, 8, GRAPH.dataset, snapshot, sizes, Network.RELIABLE);
        cluster.nodes().subList(5, 8).forEach(node -> node.pause(pauseNanos));
        Client client = run(cluster, snapshot, sql, new QueryOptions(false, true, 0, Duration.ofMillis(300)));

        assertThat(client.error()).hasMessageContaining("partition_id " + HELD_BACK + ":");
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(Scenario.bag(client.rows()))
                .hasSizeGreaterThan(50)
                .isEqualTo(GRAPH.answer(sql, row -> Dataset.partitionOf(Graph.EDGES, row) != HELD_BACK));
        return client;
    }

    /** On eight nodes. */
    static Client healthy(String sql, Sizes sizes) {
        Snapshot snapshot = GRAPH.place(1, 8);
        SimulatedCluster cluster = new SimulatedCluster(1, 8, GRAPH.dataset, snapshot, sizes, Network.RELIABLE);
        return run(cluster, snapshot, sql, QueryOptions.DEFAULT);
    }

    static Client start(SimulatedCluster cluster, Snapshot snapshot, String sql, QueryOptions options) {
        return new Client(cluster, 0, GRAPH.certify(sql, snapshot, options.allBarriers()), options, MILLISECOND);
    }

    private static Client run(SimulatedCluster cluster, Snapshot snapshot, String sql, QueryOptions options) {
        Client client = start(cluster, snapshot, sql, options);
        assertThat(cluster.runUntil(client::isOver, 300 * SECOND)).as("ends").isTrue();
        return client;
    }
}
