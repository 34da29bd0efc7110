package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All three nodes that held a segment at some time are drained and switched off. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
class MovedHistoryTest {
    @Test
    void asOfFindsTheCopiesWhereTheyAreNow() throws SQLException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(8, "512m")) {
            cluster.execute(
                    0,
                    "ALTER SYSTEM SET keep_history = '6 hours'",
                    "CREATE TABLE kept PARTITION BY HASH (x) PARTITIONS 64 AS SELECT x FROM generate_series(1, 4000) g (x)");
            awaitZero(cluster, "SELECT sum(under_replicated + to_move + to_compact) FROM system.storage");
            List<String> holders = cluster.query(0, """
                    SELECT node FROM system.replicas WHERE segment =
                        (SELECT segment FROM system.replicas GROUP BY segment ORDER BY min(node) DESC LIMIT 1)
                    """);
            assertThat(holders).hasSize(3).doesNotContain("0");
            String then = cluster.query(0, "SELECT now()::text").getFirst();
            for (String node : holders) {
                cluster.execute(0, "ALTER NODE " + node + " DRAIN");
                awaitZero(cluster, "SELECT count(*) FROM system.replicas WHERE node = " + node);
                awaitZero(cluster, "SELECT count(*) FROM system.nodes WHERE voter AND node = " + node);
                cluster.kill(Integer.parseInt(node));
            }
            assertThat(cluster.query(0, "SELECT sum(x) FROM kept AS OF TIMESTAMP '" + then + "'"))
                    .containsExactly("8002000");
        }
    }

    private static void awaitZero(TestCluster cluster, String query) throws SQLException, InterruptedException {
        while (!cluster.query(0, query).contains("0")) {
            Thread.sleep(200);
        }
    }
}
