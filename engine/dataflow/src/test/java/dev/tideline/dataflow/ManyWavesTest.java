package dev.tideline.dataflow;

import static dev.tideline.dataflow.GraphRuns.GRAPH;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.HeapCensus;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A recursion has a new job for each wave, and may have any number of waves. */
class ManyWavesTest {
    private static final int NODES = 32;
    private static final int WAVES = 200;
    private static final Sizes NO_COPIES = new Sizes(20, 1000, 1000, 0, 0, 0, 20, 1 << 20, Memory.USUAL);

    /** Against the partition key, so that each wave goes to every cell. */
    private static final String BACKWARDS = """
            WITH RECURSIVE r(n) AS (SELECT CAST(1600 AS BIGINT) UNION ALL SELECT src FROM r JOIN edges ON dst = n)
            SELECT n FROM r""";

    @Test
    void relaysAndWorkersKeepNothingOfPastWaves() throws IllegalAccessException {
        Snapshot snapshot = GRAPH.place(1, NODES);
        SimulatedCluster cluster = new SimulatedCluster(1, NODES, GRAPH.dataset, snapshot, NO_COPIES, Network.RELIABLE);
        List<SimulatedNode> workers = cluster.nodes().subList(1, NODES);
        Client client = GraphRuns.start(cluster, snapshot, BACKWARDS, QueryOptions.DEFAULT);

        assertThat(cluster.runUntil(() -> client.rows().size() >= WAVES, 60 * SECOND))
                .isTrue();
        Map<String, Integer> before = HeapCensus.of(workers);
        assertThat(cluster.runUntil(() -> client.rows().size() >= 2 * WAVES, 60 * SECOND))
                .isTrue();
        Map<String, Integer> grown = HeapCensus.of(workers);
        grown.entrySet().removeIf(kind -> kind.getValue() < before.getOrDefault(kind.getKey(), 0) * 3 / 2 + WAVES / 4);

        assertThat(client.isOver()).isFalse();
        assertThat(grown).isEmpty();
    }
}
