package dev.tideline.acceptance.storage;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.storage.DeadDiskTest.await;
import static dev.tideline.acceptance.storage.DeadDiskTest.ready;
import static dev.tideline.acceptance.storage.DeadDiskTest.status;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.server.DrilledLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway still reaches the catalog, but not all that hold the data. */
class CutOffGatewayTest {
    private static final int VICTIM = 6;
    private static final String SUM = "SELECT count(*), sum(x) FROM t";
    private static final String FAULTS = "SELECT node FROM system.nodes WHERE fault LIKE '%no link%'";

    @Test
    void itIsNamedAndItsClientsAreServedElsewhereOrTurnedAway() throws Exception {
        try (TestCluster cluster = TestCluster.create(7, "512m")) {
            Path lost = cluster.directory().resolve("lost");
            cluster.local()
                    .withJavaOptions(
                            node -> node == VICTIM ? List.of("-D" + DrilledLinks.PROPERTY + "=" + lost) : List.of())
                    .start();
            cluster.execute(
                    0,
                    "CREATE TABLE t PARTITION BY HASH (x) PARTITIONS 48 AS SELECT x FROM generate_series(1, 20000) g (x)");
            await(cluster, "SELECT sum(to_move) FROM system.storage", "0");
            String holders = cluster.query(0, """
                            SELECT string_agg(node::text, ' ' ORDER BY node) FROM system.replicas
                            GROUP BY segment HAVING max(node) = 5 AND min(node) > 0""").getFirst();

            write(lost, "0 " + holders);
            await(cluster, FAULTS + " AND fault LIKE '%" + holders + "'", "6");
            await(cluster, FAULTS, "6");
            assertThat(status(cluster)).contains("no link to " + holders, "DEGRADED: nodes with cut links: 6");
            while (!ready(cluster, VICTIM).startsWith("503")) {
                Thread.sleep(100);
            }
            assertThat(cluster.query(VICTIM, SUM)).containsExactly("20000|200010000");
            cluster.execute(VICTIM, "INSERT INTO t VALUES (-1)");

            write(lost, "1401 0 1 2 3 4 5");
            awaitRefusal(cluster);
            assertFails("58000", () -> cluster.execute(VICTIM, "INSERT INTO t VALUES (-2)"));
            assertThat(ready(cluster, VICTIM)).startsWith("503 not ready; ").contains("no link to");

            Files.delete(lost);
            await(cluster, FAULTS);
            assertThat(cluster.query(0, SUM)).containsExactly("20001|200009999");
        }
    }

    private static void awaitRefusal(TestCluster cluster) throws InterruptedException {
        while (true) {
            try {
                cluster.query(VICTIM, "SELECT 1");
            } catch (SQLException refusal) {
                if (String.valueOf(refusal.getMessage()).contains("no link to 0 1 2 3 4 5")) {
                    return;
                }
            }
            Thread.sleep(100);
        }
    }

    private static void write(Path file, String text) throws IOException {
        Files.move(Files.writeString(file.resolveSibling("draft"), text), file, StandardCopyOption.ATOMIC_MOVE);
    }
}
