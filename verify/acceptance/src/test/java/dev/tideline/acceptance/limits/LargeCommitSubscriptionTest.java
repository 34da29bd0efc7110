package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One commit gives a running subscription far more state or output than its gateway has memory. */
@Timeout(value = 200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeCommitSubscriptionTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(5, "512m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFewNewRowsMayJoinWithManyOldOnes() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE parcels AS SELECT i AS id, 1 AS depot FROM generate_series(1, 20000) g (i)",
                "CREATE TABLE alerts (id INTEGER, depot INTEGER)");

        assertThat(rowsOfEach(
                        "SELECT p.id, a.id FROM parcels p JOIN alerts a USING (depot)",
                        "INSERT INTO alerts SELECT i, 1 FROM generate_series(1, 500) g (i)",
                        "INSERT INTO alerts VALUES (0, 1)"))
                .containsExactly(10_000_000L, 20_000L);
    }

    @Test
    void soMayThoseOfOneThatReadsOnlyInserts() throws SQLException {
        cluster.execute(0, "CREATE TABLE visits (id INTEGER, depot INTEGER)");

        assertThat(rowsOfEach(
                        "SELECT a.id, b.id FROM visits a JOIN visits b USING (depot) FROM NOW",
                        "INSERT INTO visits SELECT i, 1 FROM generate_series(1, 3000) g (i)",
                        "INSERT INTO visits VALUES (0, 1)"))
                .containsExactly(9_000_000L, 6001L);
    }

    @Test
    void aGroupingMayGetManyLongKeys() throws SQLException {
        cluster.execute(0, "CREATE TABLE scans (label TEXT)");

        assertThat(rowsOfEach(
                        "SELECT label FROM scans GROUP BY label HAVING count(*) > 1",
                        "INSERT INTO scans SELECT repeat('x', 260) || (i % 899990) FROM generate_series(1, 900000) g (i)",
                        "INSERT INTO scans SELECT repeat('x', 260) || i FROM generate_series(1, 13) g (i)"))
                .containsExactly(10L, 3L);
    }

    @Test
    void oneRowMayStartALargeRecursion() throws SQLException {
        cluster.execute(0, "CREATE TABLE roots (n INTEGER)");

        assertThat(rowsOfEach("""
                        WITH RECURSIVE r (n, note) AS (
                          SELECT n, '' FROM roots
                          UNION SELECT 2 * n + side, repeat(md5(n::text), 16) FROM r, (VALUES (0), (1)) v (side) WHERE n < 131072)
                        SELECT n FROM r WHERE note <> 'x'""", "INSERT INTO roots VALUES (1)", "INSERT INTO roots VALUES (999999)"))
                .containsExactly(262_143L, 1L);
    }

    /** How many rows each commit adds. Each must add some. */
    private static List<Long> rowsOfEach(String query, String... commits) throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(50_000);
            ResultSet rows = statement.executeQuery("SUBSCRIBE " + query + " WITH (PROGRESS)");
            assertThat(rows.next()).isTrue();
            List<Long> counts = new ArrayList<>();
            for (String commit : commits) {
                cluster.execute(0, commit);
                long count = 0;
                while (rows.next() && (rows.getObject(1) == null || count == 0)) {
                    count += rows.getObject(1) == null ? 1 : 0;
                }
                counts.add(count);
            }
            return counts;
        }
    }
}
