package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** With one partition out of reach, a query gives exactly the rows that the others prove, and then fails. */
class HeldBackPartitionTest {
    private static final int HELD_BACK = 5;
    private static final Workload WORKLOAD = new Workload(9, 40);
    private static final Map<String, List<List<Object>>> PROVEN = WORKLOAD.answersWithout(HELD_BACK);
    private static final Sizes ALL_SHUFFLED = new Sizes(20, 1000, 10, 0, 0, 0, 20, 1 << 20, Memory.USUAL);
    private static final Sizes ALL_BROADCAST = new Sizes(20, 1000, 1000, 0, 0, 1000, 20, 1 << 20, Memory.USUAL);

    static Stream<Arguments> streaming() {
        return Workload.STREAMING.stream()
                .flatMap(sql -> Stream.of(
                        Arguments.of(sql, 8, Sizes.USUAL, true), Arguments.of(sql, 8, ALL_BROADCAST, false),
                        Arguments.of(sql, 8, ALL_SHUFFLED, true), Arguments.of(sql, 40, ALL_BROADCAST, true)));
    }

    @ParameterizedTest
    @MethodSource("streaming")
    void provenRowsArriveFirst(String sql, int nodes, Sizes sizes, boolean hedging) {
        Client client = run(sql, nodes, sizes, new QueryOptions(false, hedging, 0.1, Duration.ofSeconds(3)));
        assertThat(Scenario.bag(client.rows())).isNotEmpty().isEqualTo(Scenario.bag(PROVEN.get(sql)));
    }

    @ParameterizedTest
    @MethodSource("streaming")
    void conventionalModeGivesNothing(String sql, int nodes, Sizes sizes, boolean hedging) {
        assertThat(run(sql, nodes, sizes, new QueryOptions(true, hedging, 0, Duration.ofSeconds(3)))
                        .rows())
                .isEmpty();
    }

    private static Client run(String sql, int nodes, Sizes sizes, QueryOptions options) {
        int others = nodes - 3;
        Snapshot snapshot = WORKLOAD.dataset.place(segment -> segment.partition() == HELD_BACK
                ? List.of(others, others + 1, others + 2)
                : List.of(
                        segment.partition() % others,
                        (segment.partition() + 1) % others,
                        others + segment.partition() % 3));
        SimulatedCluster cluster = new SimulatedCluster(1, nodes, WORKLOAD.dataset, snapshot, sizes, Network.RELIABLE);
        cluster.nodes().subList(others, nodes).forEach(node -> node.pause(60 * SECOND));
        Client client =
                new Client(cluster, 0, WORKLOAD.certify(sql, snapshot, options.allBarriers()), options, MILLISECOND);
        assertThat(cluster.runUntil(client::isOver, 50 * SECOND)).isTrue();
        assertThat(client.error()).isNotNull().hasMessageContaining("partition_id " + HELD_BACK + ":");
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(cluster.now()).isBetween(3 * SECOND, 4 * SECOND);
        return client;
    }
}
