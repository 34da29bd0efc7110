package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client or a node that stands still between a check and the deed gains nothing by it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RightsAndPausesTest {
    private static final TestCluster CLUSTER = TestCluster.start(5, "512m");

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aWriteThatWaitsForItsSyncNeedsItsRightsWhenItCommits() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE USER ada PASSWORD 'x'",
                "CREATE USER bob PASSWORD 'x' IN ROLE writer",
                "CREATE USER eve PASSWORD 'x' IN ROLE admin",
                "CREATE TABLE payroll (k INTEGER)",
                "ALTER TABLE payroll OWNER TO writer");
        List<WithheldSync> writes = new ArrayList<>();
        writes.add(new WithheldSync(url(1, "ada"), "ALTER USER ada PASSWORD 'stolen'"));
        for (String sql : List.of(
                "INSERT INTO payroll VALUES (1)",
                "CREATE TABLE copied AS SELECT 1 AS k",
                "CREATE VIEW seen AS SELECT 1 AS k",
                "DROP TABLE payroll")) {
            writes.add(new WithheldSync(url(2, "bob"), sql));
        }
        for (String sql : List.of("CREATE USER backdoor IN ROLE admin", "ALTER NODE 4 RESUME")) {
            writes.add(new WithheldSync(url(3, "eve"), sql));
        }
        // Nothing shows that they have passed their first check. One that has not yet is refused all the same.
        Thread.sleep(3000);

        CLUSTER.execute(
                0, "DROP USER ada, eve", "REVOKE writer FROM bob", "CREATE USER ada PASSWORD 'x' IN ROLE admin");

        List<String> outcomes = new ArrayList<>();
        for (WithheldSync write : writes) {
            outcomes.add(write.sync());
        }
        assertThat(outcomes).containsOnly("42501");
        try (Connection newAda = Connections.open(url(4, "ada"))) {
            assertThat(TestCluster.query(newAda, "SELECT count(*) FROM payroll"))
                    .containsExactly("0");
        }
    }

    @Test
    void aNodeThatHasMissedARevokeShowsNothingEvenInAnError() throws Exception {
        CLUSTER.execute(0, "CREATE USER cy PASSWORD 'x'", "CREATE TABLE salaries (line TEXT)");
        for (String sql : List.of(
                "EXPLAIN ANALYZE SELECT string_agg(line, ', ')::integer FROM salaries",
                "EXPLAIN ANALYZE SELECT min(line)::date FROM salaries",
                "SELECT no_such_column FROM salaries",
                "SELECT text FROM system.queries",
                "SELECT host FROM system.nodes")) {
            CLUSTER.execute(0, "GRANT admin TO cy");
            int node = Integer.parseInt(CLUSTER.query(0, "SELECT max(node) FROM system.nodes WHERE NOT leader")
                    .getFirst());
            try (Connection cy = Connections.open(url(node, "cy"))) {
                TestCluster.query(cy, "SELECT count(*) FROM salaries");
                CLUSTER.pause(node);
                try {
                    CLUSTER.execute(0, "REVOKE admin FROM cy", "INSERT INTO salaries VALUES ('confidential')");
                } finally {
                    CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS)
                            .execute(() -> CLUSTER.resume(node));
                }
                assertFails("42501", () -> TestCluster.query(cy, sql));
            }
        }
    }

    @Test
    void aWriteThatCannotReachTheVotersKeepsToItsTimeout() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE kept (k INTEGER)");
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement();
                StreamingClient block = new StreamingClient(CLUSTER.url(1))) {
            block.run("BEGIN; CREATE TABLE late (k INTEGER); INSERT INTO late VALUES (1)");
            block.run("SET statement_timeout = '500ms'");
            statement.execute("SET statement_timeout = '500ms'");
            CLUSTER.pause(2, 3, 4);
            try {
                // Its upload is open, so it waits for copies and not for the voters.
                assertFails("57014", () -> block.run("COMMIT"));
                for (String sql : List.of(
                        "CREATE TABLE late (k INTEGER)",
                        "DROP TABLE kept",
                        "CREATE USER late",
                        "ALTER NODE 4 DRAIN",
                        "BEGIN; CREATE TABLE late AS SELECT 1 AS k")) {
                    // Without the timeout it would be 58000, after ten seconds.
                    assertFails("57014", () -> statement.execute(sql));
                }
            } finally {
                CLUSTER.resume(2, 3, 4);
            }
        }
        assertThat(CLUSTER.query(0, "SELECT table_name FROM system.tables"))
                .contains("kept")
                .doesNotContain("late");
    }

    private static String url(int node, String user) {
        return CLUSTER.url(node).replaceFirst("//[^@]*@", "//" + user + ":x@");
    }
}
