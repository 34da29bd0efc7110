package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A few small rows may share a long text, replace wide rows, or become wide. Each of these would fill a heap if it were held at once. */
class WideKeyedRowsTest {
    private static final int WIDE_ROWS = 6000;
    private static final int WIDTH = 32_000;
    private static final String SCAN_ALL =
            " ON CONFLICT (id) DO UPDATE SET scans = wide.scans + excluded.scans RETURNING id, scans";

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5, "512m");
        cluster.execute(
                0,
                "CREATE TABLE carriers AS SELECT g AS carrier, repeat(md5(g::text), 2000) AS terms FROM generate_series(0, 2) g",
                "CREATE TABLE shipments AS SELECT g AS id, g % 3 AS carrier FROM generate_series(1, 9000) g",
                "CREATE TABLE wide (id int PRIMARY KEY, scans int, manifest text)",
                "INSERT INTO wide SELECT g, 0, repeat(md5(g::text), %d) FROM generate_series(1, %d) g"
                        .formatted(WIDTH / 32, WIDE_ROWS));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void everyNodeRunsOn() {
        int[] halted = IntStream.range(0, 5)
                .filter(node -> cluster.local().process(node).isEmpty())
                .toArray();
        cluster.restart(halted);
        assertThat(halted).isEmpty();
    }

    @Test
    void rowsThatShareALongTextAreInserted() throws SQLException {
        String rows = "SELECT id, terms FROM shipments JOIN carriers USING (carrier)";
        cluster.execute(
                1,
                "CREATE TABLE shared (id int PRIMARY KEY, terms text)",
                "INSERT INTO shared " + rows,
                "CREATE TABLE defaulted (id int PRIMARY KEY, terms text DEFAULT repeat('ab', 30000))",
                "INSERT INTO defaulted (id) SELECT id FROM shipments ON CONFLICT DO NOTHING");
        assertThat(cluster.query(1, "SELECT count(*), sum(length(terms)) FROM shared"))
                .containsExactly("9000|576000000");
        assertThat(cluster.query(1, "SELECT count(*), sum(length(terms)) FROM defaulted"))
                .containsExactly("9000|540000000");
    }

    /** Each is small enough to stay in memory until its commit, and together they are more than the gateway's heap. */
    @Test
    void aCrowdOfWideUpsertsSharesOneGateway() throws SQLException {
        int rowsOfEach = 80;
        long before = scans();
        List<Connection> crowd = new ArrayList<>();
        try {
            for (int first = 1; first < 45 * rowsOfEach; first += rowsOfEach) {
                Connection client = cluster.connect(4);
                crowd.add(client);
                client.setAutoCommit(false);
                try (Statement statement = client.createStatement()) {
                    statement.execute("INSERT INTO wide (id, scans) SELECT g, 1 FROM generate_series(%d, %d) g%s"
                            .formatted(first, first + rowsOfEach - 1, SCAN_ALL));
                }
            }
            for (Connection client : crowd) {
                client.commit();
            }
        } finally {
            for (Connection client : crowd) {
                client.close();
            }
        }
        assertThat(scans()).isEqualTo(before + (long) crowd.size() * rowsOfEach);
    }

    @Test
    void anUpdateOfKeysBesideASharedTextIsChecked() throws SQLException {
        cluster.execute(
                2,
                "CREATE TABLE moved (id int PRIMARY KEY, terms text)",
                "INSERT INTO moved SELECT id, '' FROM shipments");
        assertFails("23505", () -> cluster.execute(2, "UPDATE moved SET id = id / 2, terms = repeat('é', 60000)"));
    }

    @Test
    void anUpsertOfOneNumberOntoWideRowsReturnsThemInOrder() throws SQLException {
        long before = scans();
        assertThat(cluster.query(
                        3,
                        "INSERT INTO wide (id, scans) SELECT g, 1 FROM generate_series(1, %d) g ORDER BY g"
                                        .formatted(WIDE_ROWS)
                                + SCAN_ALL))
                .map(row -> Integer.valueOf(row.substring(0, row.indexOf('|'))))
                .isEqualTo(IntStream.rangeClosed(1, WIDE_ROWS).boxed().toList());
        assertThat(scans()).isEqualTo(before + WIDE_ROWS);
    }

    @Test
    void aStatementThatIsTakenInPartsStillCannotUpdateARowTwice() throws SQLException {
        long before = scans();
        assertFails(
                "21000",
                () -> cluster.query(
                        3,
                        "INSERT INTO wide (id, scans) SELECT g % 1500 + 1, 1 FROM generate_series(0, 1500) g ORDER BY g"
                                + SCAN_ALL));
        assertThat(scans()).isEqualTo(before);
    }

    @Test
    void aBlockOfSmallUpsertsOntoWideRowsIsSavedOrUndoneWhole() throws SQLException {
        long before = scans();
        try (Connection connection = cluster.connect(4);
                Statement plain = connection.createStatement();
                PreparedStatement upsert = connection.prepareStatement(
                        "INSERT INTO wide (id, scans) VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET scans = wide.scans + 1")) {
            connection.setAutoCommit(false);
            for (boolean saves : new boolean[] {false, true}) {
                plain.execute("INSERT INTO wide (id, scans) VALUES (1, 1000000), (2, 1000000)" + SCAN_ALL);
                for (int row = 0; row < 2000; row++) {
                    upsert.setInt(1, row % 900 + 1);
                    upsert.addBatch();
                }
                assertThat(upsert.executeBatch()).containsOnly(1);
                if (saves) {
                    connection.commit();
                } else {
                    connection.rollback();
                }
            }
        }
        assertThat(scans()).isEqualTo(before + 2_002_000);
    }

    @Test
    void anUpsertMayMakeItsRowsWideAndReturnThem() throws SQLException {
        String upsert =
                "INSERT INTO trips SELECT g, '+' FROM generate_series(1, 3000) g ON CONFLICT (id) DO UPDATE SET log = ";
        cluster.execute(
                0,
                "CREATE TABLE trips (id int PRIMARY KEY, log text)",
                upsert + "''",
                upsert + "repeat(md5(trips.id::text), 300)");
        assertThat(cluster.query(0, upsert + "trips.log || excluded.log RETURNING length(log || log)"))
                .hasSize(3000)
                .containsOnly("19202");
        assertThat(cluster.query(0, "SELECT count(*), sum(length(log)) FROM trips"))
                .containsExactly("3000|28803000");
    }

    @Test
    void anUpsertOfLongKeysKeepsOnlySome() throws SQLException {
        cluster.execute(
                1,
                "CREATE TABLE pages (url text PRIMARY KEY)",
                "INSERT INTO pages SELECT repeat(md5((g % 9000)::text), 1000) FROM generate_series(1, 10000) g ON CONFLICT DO NOTHING");
        assertThat(cluster.query(1, "SELECT count(*) FROM pages")).containsExactly("9000");
    }

    @Test
    void aFreshViewWhoseGroupsShareLongTextsIsRead() throws SQLException {
        cluster.execute(
                2,
                "CREATE MATERIALIZED VIEW fresh AS SELECT id, terms, count(*) AS n FROM shipments JOIN carriers USING (carrier) GROUP BY 1, 2");
        assertThat(cluster.query(2, "SELECT count(*), sum(length(terms)) FROM fresh"))
                .containsExactly("9000|576000000");
    }

    @Test
    void soIsOneWhoseMaximaDo() throws SQLException {
        cluster.execute(
                2,
                "CREATE MATERIALIZED VIEW maxima AS SELECT id, max(terms) AS terms FROM shipments JOIN carriers USING (carrier) GROUP BY 1");
        assertThat(cluster.query(2, "SELECT count(*), sum(length(terms)) FROM maxima"))
                .containsExactly("9000|576000000");
    }

    /** No row may have been lost, doubled or cut. */
    private static long scans() throws SQLException {
        assertThat(cluster.query(0, "SELECT count(*), sum(length(manifest)) FROM wide"))
                .containsExactly(WIDE_ROWS + "|" + WIDE_ROWS * WIDTH);
        return Long.parseLong(cluster.query(0, "SELECT sum(scans) FROM wide").getFirst());
    }
}
