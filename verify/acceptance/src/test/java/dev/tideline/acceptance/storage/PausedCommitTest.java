package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway has confirmed its copies, and is paused while it waits for a leader. Every holder then loses its disk, in turn. */
@Timeout(value = 420, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PausedCommitTest {
    private static final String SAVED = "saved";

    @Test
    void theCommitIsNotAcknowledgedWithoutItsRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            int leader = awaitNumbers(cluster, 0, "SELECT node FROM system.nodes WHERE leader")
                    .getFirst();
            List<Integer> holders = createTableAwayFrom(leader, cluster);
            int gateway = cluster.local().nodes().stream()
                    .filter(node -> node != leader && !holders.contains(node))
                    .findFirst()
                    .orElseThrow();
            try (Connection connection = cluster.connect(gateway);
                    Statement block = connection.createStatement()) {
                block.execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT shipped");
                cluster.kill(leader);
                CompletableFuture<String> commit = CompletableFuture.supplyAsync(() -> commit(block));
                // If this misses the moment, the commit falls on one side of the pause, and must be as truthful.
                Thread.sleep(400);
                cluster.pause(gateway);
                try {
                    cluster.restart(leader);
                    for (int holder : holders) {
                        cluster.kill(holder);
                        cluster.wipe(holder);
                        cluster.restart(holder);
                        awaitNumbers(cluster, leader, "SELECT 1 FROM system.storage WHERE under_replicated = 0");
                    }
                } finally {
                    cluster.resume(gateway);
                }
                String outcome = commit.get();
                assertThat(outcome).isIn(SAVED, "58000", "40003");
                assertThat(cluster.query(leader, "SELECT sum(k) FROM t").getFirst())
                        .as("after a commit that gave %s", outcome)
                        .isIn(
                                outcome.equals(SAVED)
                                        ? List.of("2")
                                        : outcome.equals("58000") ? List.of("1") : List.of("1", "2"));
            }
        }
    }

    private static List<Integer> createTableAwayFrom(int node, TestCluster cluster) throws Exception {
        for (int partitions = 1; ; partitions++) {
            cluster.execute(
                    0,
                    "DROP TABLE IF EXISTS t",
                    "CREATE TABLE t (k BIGINT) PARTITION BY HASH (k) PARTITIONS " + partitions,
                    "INSERT INTO t VALUES (1)");
            List<Integer> holders = awaitNumbers(cluster, 0, "SELECT node FROM system.replicas");
            if (!holders.contains(node)) {
                return holders;
            }
        }
    }

    private static String commit(Statement block) {
        try {
            block.execute("COMMIT");
            return SAVED;
        } catch (SQLException failure) {
            return failure.getSQLState();
        }
    }

    private static List<Integer> awaitNumbers(TestCluster cluster, int node, String sql) throws Exception {
        while (true) {
            List<String> rows = cluster.query(node, sql);
            if (!rows.isEmpty()) {
                return rows.stream().map(Integer::valueOf).toList();
            }
            Thread.sleep(100);
        }
    }
}
