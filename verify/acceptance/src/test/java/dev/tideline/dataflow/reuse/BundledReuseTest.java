package dev.tideline.dataflow.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

class BundledReuseTest {
    @Test
    void splitsTooSmallForStatesShareOneUntilAnyOfThemChanges() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5);
                Connection plain = cluster.connect(1);
                Statement settings = plain.createStatement()) {
            settings.execute("SET tideline.reuse = off");
            cluster.execute(
                    0,
                    "CREATE TABLE d AS SELECT n::int AS id, 'label ' || n % 4 AS label FROM generate_series(1, 9) s(n)",
                    "CREATE TABLE b (k BIGINT, g INT) PARTITION BY HASH (k) PARTITIONS 400",
                    "INSERT INTO b SELECT n, n % 10 FROM generate_series(1, 1400000) s(n)");
            // Each bound lies below most segments' keys, but within a few.
            int doomed = 1001;
            for (int bound : List.of(0, 0, 0, 20, 20, 40, 40, 0, 0)) {
                assertThat(cluster.query(0, above(bound))).isEqualTo(TestCluster.query(plain, above(bound)));
                cluster.execute(0, "DELETE FROM b WHERE k = " + doomed++);
            }
            assertThat(String.join("\n", cluster.query(0, "EXPLAIN ANALYZE " + above(0))))
                    .contains("rows reused");
        }
    }

    private static String above(int bound) {
        return "SELECT label, count(*), sum(k) FROM b JOIN d ON id = g WHERE k > " + bound + " GROUP BY 1 ORDER BY 1";
    }
}
