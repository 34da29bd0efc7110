package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two sessions each hide a permanent table behind a temporary one. One's node crashes, and the other's is drained and pauses. */
@Timeout(value = 12, unit = TimeUnit.MINUTES)
class LostTemporaryTablesTest {
    private static final int CRASHED = 5;
    private static final int DRAINED = 6;
    private static final String TEMPORARY_TABLES =
            "SELECT count(*) FROM system.storage WHERE table_name LIKE 'pg_temp%'";

    @Test
    void theyOutlastAPauseAndGoWithinSevenMinutesAndASessionThatWakesIsTold() throws Exception {
        try (TestCluster cluster = TestCluster.start(7, "512m");
                Connection crashed = cluster.connect(CRASHED);
                Connection drained = cluster.connect(DRAINED)) {
            cluster.execute(0, "CREATE TABLE t AS SELECT 'permanent' AS kind", "ALTER NODE " + DRAINED + " DRAIN");
            await(cluster, "SELECT duty FROM system.nodes WHERE node = " + DRAINED, "drained");
            for (Connection session : List.of(crashed, drained)) {
                execute(session, "CREATE TEMP TABLE t AS SELECT 'temporary' AS kind");
            }
            assertThat(cluster.query(0, TEMPORARY_TABLES)).containsExactly("2");

            cluster.pause(DRAINED);
            Thread.sleep(Duration.ofSeconds(25));
            cluster.resume(DRAINED);
            assertThat(TestCluster.query(drained, "SELECT kind FROM t")).containsExactly("temporary");

            cluster.kill(CRASHED);
            cluster.pause(DRAINED);
            await(cluster, TEMPORARY_TABLES, "0");
            cluster.resume(DRAINED);
            TestCluster.assertFails("55000", () -> execute(drained, "DELETE FROM t"));
            TestCluster.assertFails("55000", () -> execute(drained, "DROP TABLE t"));
            execute(drained, "DISCARD TEMP");
            assertThat(TestCluster.query(drained, "SELECT kind FROM t")).containsExactly("permanent");
        }
    }

    private static void await(TestCluster cluster, String query, String answer)
            throws SQLException, InterruptedException {
        long deadline = System.nanoTime() + Duration.ofMinutes(7).toNanos();
        while (!cluster.query(0, query).contains(answer)) {
            assertThat(deadline - System.nanoTime())
                    .as("time left for %s", query)
                    .isPositive();
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private static void execute(Connection session, String sql) throws SQLException {
        try (Statement statement = session.createStatement()) {
            statement.execute(sql);
        }
    }
}
