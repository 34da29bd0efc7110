package dev.tideline.acceptance.recursion;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Graphs with too many edges to gather. Faults strike when a given row reaches the client, so they are mid-way. */
class LargeGraphTest {

    @Test
    void closesExactlyWhileNodesDie() throws SQLException {
        Links links = new Links(500_000);
        try (TestCluster cluster = load(links, 6, "768m")) {
            assertCloses(
                    cluster,
                    Links.reach(0, "true"),
                    links.reachable(),
                    Map.of(5000, () -> cluster.kill(1), 20_000, () -> cluster.pause(2)));
            assertCloses(
                    cluster, Links.reach(links.chainVertex(0), "kind = " + Links.CHAIN_KIND), links.chain(), Map.of());
        }
    }

    /** How many rows fit before a short deadline depends on the machine. LostSegmentTest has that, on a simulated clock. */
    @Test
    void provenRowsArriveBeforeALostPartitionFailsTheQuery() throws SQLException {
        Links links = new Links(500_000);
        try (TestCluster cluster = load(links, 8, "768m");
                StreamingClient client = new StreamingClient(cluster.url(0))) {
            Set<Integer> lost = cluster
                    .query(0, "SELECT partition_id FROM system.replicas GROUP BY partition_id HAVING min(node) >= 5")
                    .stream()
                    .map(Integer::valueOf)
                    .collect(Collectors.toSet());
            cluster.pause(5, 6, 7);
            BitSet provable = links.reachable(lost);
            assertThat(provable.cardinality())
                    .isGreaterThan(400_000)
                    .isLessThan(links.reachable().cardinality());

            client.run("SET tideline.partition_deadline = '3s'");
            provenUntil("58000", client, provable, () -> {});

            client.run("SET tideline.partition_deadline = '1h'");
            client.run("SET statement_timeout = '10min'");
            BitSet missing = provenUntil("57014", client, provable, () -> cancel(client));
            assertThat(missing.stream().limit(10)).as("missing").isEmpty();
        }
    }

    /** Every row must be provable, and come once. Returns those that never came. */
    private static BitSet provenUntil(String state, StreamingClient client, BitSet provable, Runnable afterTheLast) {
        BitSet missing = (BitSet) provable.clone();
        BitSet wrong = new BitSet();
        assertFails(
                state,
                () -> client.run(Links.reach(0, "true"), values -> {
                    int vertex = Integer.parseInt(values[0]);
                    if (!missing.get(vertex)) {
                        wrong.set(vertex);
                        return;
                    }
                    missing.clear(vertex);
                    if (missing.isEmpty()) {
                        afterTheLast.run();
                    }
                }));
        assertThat(wrong.stream().limit(10)).as("false or doubled").isEmpty();
        return missing;
    }

    private static void cancel(StreamingClient client) {
        try {
            client.cancel();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    @Tag("long")
    void aHundredMillionEdgesAndAHundredThousandHops() throws SQLException {
        Links links = new Links(10_000_000);
        try (TestCluster cluster = load(links, 16, "2g")) {
            assertCloses(
                    cluster,
                    Links.reach(0, "true"),
                    links.reachable(),
                    Map.of(100_000, () -> cluster.kill(6), 2_000_000, () -> cluster.kill(7)));
            cluster.restart();
            assertCloses(
                    cluster,
                    Links.reach(links.chainVertex(0), "true"),
                    links.chain(),
                    Map.of(30_000, () -> cluster.kill(8), 60_000, () -> cluster.pause(9)));
        }
    }

    /** Prints the times, healthy and slow by turns, that docs/use/recursion.md reports. */
    @Test
    @Tag("long")
    void oneNodeInSixteenIsTwentyTimesSlow() throws SQLException {
        Links links = new Links(10_000_000);
        try (TestCluster cluster = load(links, 16, "2g")) {
            compare(cluster, "closure", 7, Links.reach(0, "true"), links.reachable());
            compare(
                    cluster,
                    "filtered chain",
                    7,
                    Links.reach(links.chainVertex(0), "kind = " + Links.CHAIN_KIND),
                    links.chain());
            compare(cluster, "chain", 1, Links.reach(links.chainVertex(0), "true"), links.chain());
        }
    }

    private static void compare(TestCluster cluster, String name, int pairs, String sql, BitSet expected)
            throws SQLException {
        for (int pair = 0; pair < pairs; pair++) {
            long startedAt = System.nanoTime();
            assertCloses(cluster, sql, expected, Map.of());
            long healthyAt = System.nanoTime();
            List<ProcessHandle> victim =
                    List.of(cluster.local().process(1 + pair).orElseThrow());
            try (Slowdown _ = new Slowdown(() -> victim)) {
                assertCloses(cluster, sql, expected, Map.of());
                System.out.printf(
                        "%s: %d ms healthy, %d ms with a slow node%n",
                        name, (healthyAt - startedAt) / 1_000_000, (System.nanoTime() - healthyAt) / 1_000_000);
            }
        }
    }

    private static TestCluster load(Links links, int nodes, String memory) throws SQLException {
        TestCluster cluster = TestCluster.start(nodes, memory);
        try {
            cluster.execute(0, Links.CREATE);
            List<String> urls =
                    cluster.local().nodes().stream().map(cluster::url).toList();
            links.load(urls);
            return cluster;
        } catch (SQLException | RuntimeException failure) {
            cluster.close();
            throw failure;
        }
    }

    private static void assertCloses(TestCluster cluster, String sql, BitSet expected, Map<Integer, Runnable> faults)
            throws SQLException {
        BitSet found = new BitSet();
        AtomicInteger rows = new AtomicInteger();
        try (StreamingClient client = new StreamingClient(cluster.url(0))) {
            client.run(sql, values -> {
                found.set(Integer.parseInt(values[0]));
                faults.getOrDefault(rows.incrementAndGet(), () -> {}).run();
            });
        }
        assertThat(rows).hasValue(expected.cardinality());
        found.xor(expected);
        assertThat(found.stream().limit(10)).as("missing or false").isEmpty();
    }
}
