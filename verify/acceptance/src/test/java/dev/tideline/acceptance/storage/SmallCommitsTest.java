package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Real nodes answer by the key while small commits keep some rows fresh, and two of the nodes die. */
class SmallCommitsTest {
    private static final String BY_KEY = """
            SELECT count(*), sum(n), sum(total) FROM (SELECT e.k, count(*) AS n, sum(e.v + p.v) AS total
            FROM events e JOIN parcels p ON p.k = e.k GROUP BY e.k) g""";
    private static final int KEYS = 2000;
    private static final int BATCH = 100;

    @Test
    void everyAnswerHasJustTheCommittedRows() throws SQLException {
        try (TestCluster cluster = TestCluster.start(5, "512m");
                Connection writer = cluster.connect(0)) {
            cluster.execute(
                    0,
                    "CREATE TABLE parcels PARTITION BY HASH (k) PARTITIONS 200 AS SELECT k::bigint, 1 AS v FROM generate_series(0, %d) g (k)"
                            .formatted(KEYS - 1),
                    "CREATE TABLE events (k BIGINT NOT NULL, v INTEGER DEFAULT 2, price DECIMAL(6,2)) PARTITION BY HASH (k) PARTITIONS 200");
            writer.setAutoCommit(false);
            boolean sawFresh = false;
            try (PreparedStatement insert = writer.prepareStatement("INSERT INTO events (price, k) VALUES (?, ?)")) {
                for (int rows = 0; rows < 2 * KEYS; ) {
                    for (int end = rows + BATCH; rows < end; rows++) {
                        insert.setDouble(1, 1.006);
                        insert.setInt(2, rows % KEYS);
                        insert.addBatch();
                    }
                    assertThat(insert.executeBatch()).containsOnly(1);
                    writer.commit();
                    if (rows == KEYS) {
                        cluster.kill(3, 4);
                    }
                    assertThat(cluster.query(
                                    1 + rows / BATCH % 2,
                                    "SELECT concat_ws(' ', c, n, t) FROM (%s) a (c, n, t)".formatted(BY_KEY)))
                            .containsExactly("%d %d %d".formatted(Math.min(rows, KEYS), rows, 3 * rows));
                    sawFresh |= !cluster.query(0, "SELECT node FROM system.replicas WHERE partition_id IS NULL")
                            .isEmpty();
                }
            }
            assertThat(sawFresh).isTrue();
            assertThat(cluster.query(0, "SELECT DISTINCT price FROM events")).containsExactly("1.01");
        }
    }
}
