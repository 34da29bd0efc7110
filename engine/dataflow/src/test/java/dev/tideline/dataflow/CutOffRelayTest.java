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
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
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

    /** The relay still has other splits to do when the deadline passes, so it never says that it is stranded. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aScanThatOutlastsTheDeadlineEndsExactly(boolean hedging) {
        LongScan scan =
                LongScan.run(hedging, holder -> IntStream.range(1, NODES).forEach(holder::cutLinkTo));

        assertThat(scan.client().error()).isNull();
        assertThat(Scenario.bag(scan.client().rows())).isEqualTo(Scenario.bag(WORKLOAD.answer(LongScan.SQL)));
        assertThat(scan.took()).isGreaterThan(LongScan.DEADLINE.multipliedBy(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theGatewayDoesNotBeginTheDeadlineAgain(boolean hedging) {
        LongScan scan = LongScan.run(hedging, SimulatedNode::crash);

        assertThat(scan.client().error()).hasMessageContaining("partition_id 7:");
        assertThat(scan.took()).isBetween(LongScan.DEADLINE, LongScan.DEADLINE.plusSeconds(3));
    }

    /** The gateway has reached the holders that the relay waited for, so their later silence has a deadline of its own. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8})
    void aLaterShortOutageDoesNotInheritTheDeadline(int second) {
        LongScan scan = LongScan.run(true, holder -> {
            IntStream.range(1, NODES).forEach(holder::cutLinkTo);
            holder.slowDown(20_000);
            holder.controlAfter(second * SECOND, () -> holder.cutOutgoing(4 * SECOND));
        });
        assertThat(scan.client().error()).isNull();
        assertThat(Scenario.bag(scan.client().rows())).isEqualTo(Scenario.bag(WORKLOAD.answer(LongScan.SQL)));
    }

    /** Only the last three nodes have partition 7, and the others' holders are slow. */
    private record LongScan(Client client, Duration took) {
        static final String SQL = "SELECT count(*), sum(v), min(v) FROM facts";
        static final Duration DEADLINE = Duration.ofSeconds(5);

        static LongScan run(boolean hedging, Consumer<SimulatedNode> faultOfHolders) {
            Snapshot snapshot = WORKLOAD.dataset.place(segment -> segment.partition() == 7
                    ? List.of(29, 30, 31)
                    : segment.partition() < 7 ? List.of(4, 5, 6) : List.of(20, 21, 22));
            SimulatedCluster cluster =
                    new SimulatedCluster(1, NODES, WORKLOAD.dataset, snapshot, SHUFFLED, Network.RELIABLE);
            cluster.nodes().subList(20, 23).forEach(node -> node.slowDown(2000));
            cluster.nodes().subList(29, NODES).forEach(faultOfHolders);
            QueryOptions options = new QueryOptions(false, hedging, 0, DEADLINE);
            Client client = new Client(cluster, 0, WORKLOAD.certify(SQL, snapshot, false), options, MILLISECOND);
            assertThat(cluster.runUntil(client::isOver, 300 * SECOND)).isTrue();
            return new LongScan(client, Duration.ofNanos(cluster.now()));
        }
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
