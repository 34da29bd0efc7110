package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open cursors that nobody reads leave the gateway's memory to others, and lose no row by it. */
class IdleCursorsTest {
    private static final long ROWS = 1_000_000;
    private static final long LITTLE_BYTES = 16 << 20;
    private static final List<String> QUERIES = List.of(
            "SELECT x, x + 1, x + 2, x + 3 FROM numbers",
            "SELECT x, x + 1, x + 2, x + 3 FROM numbers ORDER BY x % 1000",
            "SELECT a.x, a.x + 1, a.x + 2, b.x FROM numbers a LEFT JOIN (SELECT x * 7 AS x FROM numbers WHERE x < 100000) b ON a.x = b.x");

    @Test
    void fifteenOfThemHoldLittle() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            Tables.createNumbers(cluster, (int) (ROWS / 1000));
            List<Connection> connections = new ArrayList<>();
            for (int count = 0; count < 15; count++) {
                Connection connection = cluster.connect(0);
                connections.add(connection);
                connection
                        .createStatement()
                        .execute("BEGIN; DECLARE c CURSOR FOR " + QUERIES.get(count % QUERIES.size()));
                Thread.sleep(100);
            }
            for (int looks = 0, lowLooks = 0; lowLooks < 5; looks++) {
                Thread.sleep(200);
                long held = Long.parseLong(cluster.query(1, "SELECT query_bytes FROM system.activity WHERE node = 0")
                        .getFirst());
                lowLooks = held < LITTLE_BYTES ? lowLooks + 1 : 0;
                assertThat(looks)
                        .as("looks while the cursors hold %d bytes", held)
                        .isLessThan(300);
            }
            assertThat(cluster.query(0, "SELECT count(DISTINCT x / 2) FROM numbers"))
                    .containsExactly("" + ROWS / 2);
            for (Connection connection : connections.subList(0, QUERIES.size())) {
                assertThat(sumOfFirstColumn(connection)).isEqualTo(ROWS * (ROWS - 1) / 2);
            }
            for (Connection connection : connections) {
                assertThat(TestCluster.query(connection, "FETCH 1 FROM c")).hasSizeLessThan(2);
                connection.close();
            }
            Freed.await(cluster);
        }
    }

    private static long sumOfFirstColumn(Connection connection) throws SQLException {
        long sum = 0;
        for (boolean more = true; more; ) {
            more = false;
            for (ResultSet rows = connection.createStatement().executeQuery("FETCH 100000 FROM c");
                    rows.next();
                    more = true) {
                sum += rows.getLong(1);
            }
        }
        return sum;
    }
}
