package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node reaches nobody but the gateway. Whichever it is, and a relay above all, no partition is unreachable. */
class CutOffRelayTest {
    private static final int NODES = 32;
    private static final Workload WORKLOAD = new Workload(5, 60);
    private static final Sizes SHUFFLED = new Sizes(20, 1000, 10, 0, 0, 0, 20, 1 << 20, Memory.USUAL);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aScanEndsExactly(boolean hedging) {
        cutOffEachNode("SELECT count(*), sum(v), min(v) FROM facts", hedging, 5 * SECOND);
    }

    /** The node answers the gateway promptly, yet no other reducer can fetch what it holds. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShuffleEndsExactly(boolean hedging) {
        cutOffEachNode("SELECT g, sum(v), count(v) FROM facts GROUP BY g", hedging, 30 * SECOND);
    }

    private static void cutOffEachNode(String sql, boolean hedging, long mostNanos) {
        Snapshot snapshot = WORKLOAD.place(1, NODES, false);
        QueryOptions options = new QueryOptions(false, hedging, 0, Duration.ofSeconds(30));
        for (int cutOff = 1; cutOff < NODES; cutOff++) {
            SimulatedCluster cluster =
                    new SimulatedCluster(1, NODES, WORKLOAD.dataset, snapshot, SHUFFLED, Network.RELIABLE);
            IntStream.range(1, NODES).forEach(cluster.node(cutOff)::cutLinkTo);
            Client client = new Client(cluster, 0, WORKLOAD.certify(sql, snapshot, false), options, MILLISECOND);

            cluster.runUntil(client::isOver, 60 * SECOND);
            assertThat(client.error()).as("node %d", cutOff).isNull();
            assertThat(Scenario.bag(client.rows())).isEqualTo(Scenario.bag(WORKLOAD.answer(sql)));
            assertThat(cluster.now()).isLessThan(mostNanos);
        }
    }
}
