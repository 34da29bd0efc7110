package dev.tideline.dataflow;

import static dev.tideline.dataflow.GraphRuns.GRAPH;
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
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions whose edges stay on the workers. More seeds: {@code -DrecursionSeeds=N}. */
class SpreadRecursionTest {
    private static final long SEEDS = Long.getLong("recursionSeeds", 40);

    private static final String FORWARD = from("SELECT dst FROM r JOIN edges ON src = n");
    private static final String BACKWARD = from("SELECT src FROM r JOIN edges ON dst = n");
    private static final String UNDIRECTED = from("""
            SELECT b FROM r JOIN (SELECT src AS a, dst AS b, cost FROM edges UNION ALL SELECT dst, src, cost FROM edges) e
            ON a = n WHERE cost < 5""");
    private static final String CHAIN = """
            WITH RECURSIVE r(n) AS (SELECT CAST(%d AS BIGINT) UNION SELECT dst FROM r JOIN edges ON src = n WHERE cost = 0)
            SELECT n FROM r""".formatted(Graph.CHAIN_START);
    private static final String SHORTEST = """
            WITH RECURSIVE r(n, total) %s AS (
              SELECT CAST(1 AS BIGINT), CAST(0 AS BIGINT)
              UNION SELECT dst, total + cost FROM r JOIN edges ON src = n WHERE total + cost < 40)
            """;

    static final List<String> WITH_A_PARTITION_HELD = List.of(FORWARD, BACKWARD, UNDIRECTED, CHAIN);
    static final List<String> SHAPES = List.of(
            FORWARD,
            BACKWARD,
            UNDIRECTED,
            CHAIN,
            from("SELECT dst FROM r JOIN edges ON src IS NOT DISTINCT FROM n"),
            from("SELECT dst FROM r JOIN edges ON src = n + 1 AND dst + cost > n - 100"),
            from("SELECT b.dst FROM r JOIN edges a ON a.src = n JOIN edges b ON b.src = a.dst WHERE a.cost < b.cost"),
            from(
                    "SELECT dst FROM r JOIN edges ON src = n WHERE NOT EXISTS (SELECT 1 FROM edges x WHERE x.dst = n AND x.cost = 9)"),
            """
            WITH RECURSIVE r(n) AS (SELECT dst FROM named WHERE cost = 1 UNION SELECT dst FROM r JOIN named ON src = n)
            SELECT n FROM r""",
            """
            WITH RECURSIVE r(origin, n) AS (
              SELECT src, dst FROM edges WHERE src < 4 UNION SELECT origin, dst FROM r JOIN edges ON src = n)
            SELECT origin, n FROM r""",
            """
            WITH RECURSIVE r(n, hops) AS (
              SELECT src, 0 FROM edges WHERE src < 3
              UNION ALL SELECT dst, hops + 1 FROM r JOIN edges ON src = n WHERE hops < 4)
            SELECT n, hops FROM r""");

    @ParameterizedTest
    @FieldSource("SHAPES")
    void faultsNeverChangeAnAnswer(String sql) {
        assertThat(GRAPH.answer(sql)).hasSizeGreaterThan(50);
        LongStream.range(0, SEEDS).parallel().forEach(seed -> play(seed, sql, sql));
    }

    @Test
    void shortestPathsSurviveFaults() {
        String sql = SHORTEST.formatted("USING KEY (n, min(total))") + "SELECT n, total FROM r";
        String everyPath = SHORTEST.formatted("") + "SELECT n, min(total) FROM r GROUP BY n";
        LongStream.range(0, SEEDS).parallel().forEach(seed -> play(seed, sql, everyPath));
    }

    /** The deadline is short, so that the chain is still being followed when it passes. */
    @ParameterizedTest
    @FieldSource("WITH_A_PARTITION_HELD")
    void provenRowsArriveBeforeTheError(String sql) {
        GraphRuns.withAPartitionHeld(sql, sizes(0), 60 * SECOND);
    }

    @Test
    void aLimitEndsAnEndlessRecursion() {
        String sql = FORWARD.replace("UNION", "UNION ALL") + " LIMIT 500";
        Client client = GraphRuns.healthy(sql, sizes(10));

        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(500).isSubsetOf(GRAPH.answer(FORWARD).keySet());
    }

    /** While the edges are late, the counting must not run on and pile up rows. DISTINCT leaves no order, and so no horizon. */
    @ParameterizedTest
    @ValueSource(strings = {"NOT EXISTS (SELECT 1 FROM edges WHERE src = n)", "n > (SELECT max(src) FROM edges)"})
    void aLimitEndsCountingAboveAJoinWhoseOtherSideIsLate(String condition) {
        String sql =
                "WITH RECURSIVE r(n) AS (SELECT CAST(1 AS BIGINT) UNION ALL SELECT n + 1 FROM r) SELECT n FROM (SELECT DISTINCT n FROM r) q WHERE %s LIMIT 3"
                        .formatted(condition);
        Snapshot snapshot = GRAPH.dataset.place(_ -> List.of(1, 2, 3));
        SimulatedCluster cluster =
                new SimulatedCluster(1, 5, GRAPH.dataset, snapshot, sizes(100_000), Network.RELIABLE);
        cluster.nodes().subList(1, 4).forEach(node -> node.pause(10 * SECOND));
        Client client = GraphRuns.start(cluster, snapshot, sql, QueryOptions.DEFAULT);

        cluster.runUntil(client::isOver, 9 * SECOND);
        assertThat(cluster.node(0).reservedBytes()).isLessThan(1 << 20);
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(3).allMatch(row -> (long) row.getFirst() < 10_000);
    }

    /** Each recursion keeps looking at its waves, and those looks must not crowd out the scans that it waits for. */
    @Test
    void aSlowGatewayThatHoldsTheLastCopiesStillScansThem() {
        Snapshot snapshot = GRAPH.dataset.place(_ -> List.of(0, 1, 2));
        SimulatedCluster cluster = new SimulatedCluster(1, 5, GRAPH.dataset, snapshot, sizes(0), Network.RELIABLE);
        cluster.node(0).slowDown(20);
        cluster.nodes().subList(1, 3).forEach(SimulatedNode::crash);
        List<Client> clients = IntStream.range(0, 8)
                .mapToObj(_ -> new Client(
                        cluster, 0, GRAPH.certify(FORWARD, snapshot, false), QueryOptions.DEFAULT, MILLISECOND))
                .toList();

        assertThat(cluster.runUntil(() -> clients.stream().allMatch(Client::isOver), 300 * SECOND))
                .isTrue();
        for (Client client : clients) {
            assertThat(client.isFinal()).isTrue();
            assertThat(Scenario.bag(client.rows())).isEqualTo(GRAPH.answer(FORWARD));
        }
    }

    @Test
    void aComputedKeyOverflowsOnlyIfThereIsAnEdgeToCompareItWith() {
        String step = "SELECT dst FROM r JOIN (SELECT * FROM edges WHERE cost = %d) e ON src = n + " + Long.MAX_VALUE;

        assertThat(GraphRuns.healthy(from(step.formatted(1)), sizes(10)).error().state())
                .isEqualTo(SqlState.OVERFLOW);
        assertThat(GraphRuns.healthy(from(step.formatted(77)), sizes(10)).rows())
                .containsExactly(List.of(1L));
    }

    @Test
    void aHopGoesToOnePartition() {
        long everywhere = tasks(CHAIN.replace("src = n", "src + 0 = n"), 0);
        assertThat(tasks(CHAIN, 0)).isBetween((long) Graph.CHAIN_HOPS, everywhere / 20);
    }

    @Test
    void aDeepRecursionGathersItsEdgesIfTheyFit() {
        long fitting = Graph.CHAIN_HOPS / 32 + 1;
        assertThat(tasks(CHAIN, fitting)).isLessThan(tasks(CHAIN, fitting - 2) - Graph.CHAIN_HOPS / 3);
    }

    private static long tasks(String sql, long mostBroadcastRows) {
        Client client = GraphRuns.healthy(sql, sizes(mostBroadcastRows));
        assertThat(client.isFinal()).isTrue();
        assertThat(Scenario.bag(client.rows())).isEqualTo(GRAPH.answer(CHAIN));
        return client.counts().tasks();
    }

    private static void play(long seed, String sql, String reference) {
        GraphRuns.withFaults(seed, sql, reference, 4, 20, random -> sizes(random.nextBoolean() ? 10 : 100));
    }

    private static Sizes sizes(long mostBroadcastRows) {
        return new Sizes(200, 1000, 1000, 8192, 20_000, mostBroadcastRows, 50, 2000, Memory.USUAL);
    }

    private static String from(String step) {
        return "WITH RECURSIVE r(n) AS (SELECT CAST(1 AS BIGINT) UNION " + step + ") SELECT n FROM r";
    }
}
