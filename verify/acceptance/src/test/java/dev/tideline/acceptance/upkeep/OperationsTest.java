package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.wire.Versions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What docs/operate/operations.md tells an operator to do, done under load. */
class OperationsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void theLeaderIsReplacedByANewNodeWhileAnotherCrashes() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "768m")) {
            LocalCluster local = cluster.local().inRacks(List.of("a", "b", "c"));
            local.start();
            int leaver = Integer.parseInt(cluster.query(0, "SELECT node FROM system.nodes WHERE leader")
                    .getFirst());
            int gateway = (leaver + 1) % 5;
            int unlucky = (leaver + 2) % 5;
            assertThat(assertFails("55000", () -> cluster.execute(gateway, "ALTER NODE " + leaver + " DRAIN")))
                    .contains("add a node first");
            assertFails("22023", () -> cluster.execute(gateway, "ALTER NODE 9 DRAIN"));
            SteadyClients clients = new SteadyClients(cluster, () -> gateway);

            // The newcomer takes the leaver's rack, which may have had no other node.
            local.inRacks(
                    List.of("a", "b", "c", "a", "b", List.of("a", "b", "c").get(leaver % 3)));
            local.addNode();
            local.start();
            cluster.execute(gateway, "ALTER NODE " + leaver + " DRAIN");
            cluster.kill(unlucky);
            cluster.restart(unlucky);
            Finished drain =
                    Finished.tideline("drain", "--dir", cluster.directory().toString(), "" + leaver);
            assertThat(drain.output()).as(drain.errors()).contains("is drained and stopped");
            assertThat(cluster.query(gateway, "SELECT 1 FROM system.replicas WHERE node = " + leaver))
                    .isEmpty();
            cluster.wipe(leaver);
            assertThat(clients.stop()).isEmpty();

            assertThat(cluster.query(5, "SELECT node FROM system.nodes WHERE duty <> 'active' OR NOT voter"))
                    .containsExactly("" + leaver);
            awaitNoRows(cluster, 5, "SELECT 1 FROM system.storage WHERE to_move + to_compact + under_replicated > 0");
            assertThat(cluster.query(5, """
                    SELECT DISTINCT COUNT(*), COUNT(DISTINCT rack)
                    FROM system.replicas JOIN system.nodes USING (node) GROUP BY segment""")).containsExactly("3|3");

            // The seats and the copies really are where the catalog says: any two more nodes may go.
            cluster.kill(gateway, unlucky);
            assertThat(cluster.query(5, "SELECT SUM(one) FROM t")).containsExactly("" + clients.rows());
            cluster.execute(5, "INSERT INTO t VALUES (-1, 1)");
        }
    }

    @Test
    void aWholeRackIsLostUnderLoad() throws Exception {
        try (TestCluster cluster = TestCluster.create(9, "512m")) {
            cluster.local().inRacks(List.of("a", "b", "c")).start();
            SteadyClients clients = new SteadyClients(cluster, () -> 1);
            clients.awaitWrites(10);
            cluster.kill(0, 3, 6);
            clients.awaitWrites(10);
            // What was listed with fewer than three copies meanwhile is the truth.
            assertThat(clients.stop()).allMatch(trouble -> trouble.endsWith("had fewer than three copies"));
            assertThat(cluster.query(2, "SELECT SUM(one) FROM t")).containsExactly("" + clients.rows());
        }
    }

    @Test
    void nodesRestartOneAtATimeAndNoStatementFails() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            AtomicInteger gateway = new AtomicInteger(4);
            SteadyClients clients = new SteadyClients(cluster, gateway::get);
            for (int node = 0; node < 4; node++) {
                cluster.local().stop(node);
                cluster.restart(node);
            }
            gateway.set(0);
            stopsOnlyBetweenStatements(cluster, 4);
            refusesAFolderOfAnotherVersion(cluster, 4);
            cluster.restart(4);
            assertThat(clients.stop()).isEmpty();
            assertThat(cluster.query(4, "SELECT SUM(one) FROM t")).containsExactly("" + clients.rows());
        }
    }

    private static void stopsOnlyBetweenStatements(TestCluster cluster, int node) throws Exception {
        try (StreamingClient busy = new StreamingClient(cluster.url(node));
                StreamingClient idle = new StreamingClient(cluster.url(node))) {
            CountDownLatch begun = new CountDownLatch(1);
            CompletableFuture<Void> released = new CompletableFuture<>();
            AtomicInteger rows = new AtomicInteger();
            var stopped = CompletableFuture.runAsync(() -> {
                try {
                    begun.await();
                    cluster.local().process(node).orElseThrow().destroy();
                    awaitRefusal(idle);
                    released.complete(null);
                    cluster.local().stop(node);
                } catch (InterruptedException | RuntimeException | Error e) {
                    released.completeExceptionally(e);
                }
            });
            // Far more than the sockets can buffer, so the statement is still running when the signal comes.
            busy.run("SELECT a.k, REPEAT('x', 100) FROM t a, t b WHERE a.k < 40000 AND b.k < 10", _ -> {
                begun.countDown();
                released.join();
                rows.incrementAndGet();
            });
            assertThat(rows).hasValue(400_000);
            stopped.join();
        }
    }

    private static void awaitRefusal(StreamingClient client) {
        assertFails("57P01", () -> {
            for (long end = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() - end < 0; ) {
                client.run("SELECT 1");
            }
        });
    }

    private static void refusesAFolderOfAnotherVersion(TestCluster cluster, int node) throws Exception {
        Path own = cluster.local().dataDirectory(node).resolve("format-" + Versions.DISK);
        Path later = Files.move(own, own.resolveSibling("format-99"));
        assertThatThrownBy(() -> cluster.restart(node)).hasMessageContaining("stopped");
        assertThat(cluster.local().log(node)).content().contains("is in disk format 99");
        Files.move(later, own);
    }

    private static void awaitNoRows(TestCluster cluster, int node, String sql)
            throws SQLException, InterruptedException {
        long end = System.nanoTime() + PATIENCE.toNanos();
        while (!cluster.query(node, sql).isEmpty()) {
            assertThat(System.nanoTime() - end).as(sql).isNegative();
            Thread.sleep(100);
        }
    }
}
