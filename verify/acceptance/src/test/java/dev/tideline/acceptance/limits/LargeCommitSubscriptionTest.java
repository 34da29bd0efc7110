package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class LargeCommitSubscriptionTest {
    @Test
    @KnownIssue(name = "subscription-runs-out-of-memory-on-one-commit", failsWith = "that a node has for queries")
    void aFewNewRowsMayJoinWithManyOldOnes() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5, "512m");
                Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            cluster.execute(
                    0,
                    "CREATE TABLE parcels AS SELECT i AS id, 1 AS depot FROM generate_series(1, 20000) g (i)",
                    "CREATE TABLE alerts (id INTEGER, depot INTEGER)");
            connection.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery(
                    "SUBSCRIBE SELECT p.id, a.id AS alert FROM parcels p JOIN alerts a USING (depot) WITH (PROGRESS)");
            assertThat(rows.next()).isTrue();

            cluster.execute(0, "INSERT INTO alerts SELECT i, 1 FROM generate_series(1, 500) g (i)");
            for (int pairs = 0; pairs < 1000; pairs += rows.getObject("alert") == null ? 0 : 1) {
                assertThat(rows.next()).isTrue();
            }
        }
    }
}
