package dev.tideline.acceptance.streams;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A repeated grouping comes from its keeper, and is always what the query itself gives on the same snapshot. */
class KeptDashboardsTest {
    private static final int NODES = 5;
    private static final String ROWS = """
            SELECT n, nullif(n %% 7, 6) AS depot, n / 7.0::float8 * 10 ^ (n %% 40) AS kg, (n / 8.0)::numeric(20, 3) AS charge,
                nullif('é' || n %% 9, 'é3') AS note FROM generate_series(%d, %d) s(n)""";
    private static final List<String> PANELS = List.of(
            "SELECT depot, count(*), sum(kg), avg(charge), max(note), count(*) FILTER (WHERE kg > 3) FROM loads GROUP BY depot",
            "SELECT sum(charge), min(kg), count(note) FROM loads WHERE n % 3 = 0",
            "SELECT region, sum(n) FROM loads JOIN depots ON id = depot GROUP BY region HAVING count(*) % 2 = 0",
            "SELECT region, avg(kg) FROM loads LEFT JOIN depots ON id = depot GROUP BY region",
            "SELECT note, count(*) FROM loads WHERE depot IN (SELECT id FROM depots) GROUP BY note",
            "SELECT count(*), sum(b.depot) FROM loads a JOIN loads b ON a.n = b.n WHERE a.n % 1000 = 1",
            "SELECT max(c) FROM (SELECT note, depot, count(*) c FROM loads GROUP BY 1, 2) s",
            "SELECT DISTINCT note FROM loads");

    private static TestCluster cluster;
    private static int marks;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.startWithKeepers(NODES);
        cluster.execute(
                0,
                "CREATE TABLE loads PARTITION BY HASH (n) PARTITIONS 24 AS " + ROWS.formatted(1, 1_100_000),
                "CREATE TABLE depots (id int, region text)",
                "INSERT INTO depots VALUES (1, 'north'), (2, 'south')");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aKeptPanelEqualsItsQueryAfterEveryChange() throws Exception {
        Random random = new Random(70);
        List<String> changes = List.of(
                "INSERT INTO depots VALUES (3, 'north')",
                "DELETE FROM loads WHERE n = 3000",
                "BEGIN; DELETE FROM loads WHERE n = 6000; INSERT INTO loads VALUES (-3, 1, 1, 1, 'x'); COMMIT",
                "UPDATE depots SET region = 'east' WHERE id = 1");
        for (String change : changes) {
            for (String panel : PANELS) {
                awaitKept(panel);
            }
            for (int step = 0; step < 2; step++) {
                int first = random.nextInt(2_000_000);
                cluster.execute(step, "INSERT INTO loads " + ROWS.formatted(first, first + random.nextInt(2000)));
                assertAllRight(random.nextInt(NODES));
            }
            cluster.execute(0, change);
            assertAllRight(random.nextInt(NODES));
        }
    }

    @Test
    void theCommitsSinceAreMergedInAndAnOlderSnapshotKeepsItsRows() throws Exception {
        String panel = "SELECT depot, count(*), sum(n) FROM loads GROUP BY depot";
        awaitKept(panel);
        try (Connection old = cluster.connect(1);
                Connection writer = cluster.connect(2);
                Statement ofOld = old.createStatement();
                Statement ofWriter = writer.createStatement()) {
            ofOld.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<String> before = TestCluster.query(old, panel);
            await(() -> {
                ofWriter.execute("INSERT INTO loads VALUES (-1, 1, 1, 1, 'y')");
                return isKept(3, panel);
            });
            assertThat(TestCluster.query(old, panel)).containsExactlyInAnyOrderElementsOf(before);

            ofWriter.execute("BEGIN; INSERT INTO loads VALUES (-2, 99, 1, 1, 'z')");
            assertThat(TestCluster.query(writer, panel)).hasSize(before.size() + 1);
            assertRight(3, panel);
        }
    }

    @Test
    void aReaderGetsOnlyWhatItsOwnRightsAllow() throws Exception {
        cluster.execute(
                0,
                "CREATE USER ada PASSWORD 'tide-table'",
                "CREATE USER bob PASSWORD 'tide-table'",
                "CREATE VIEW mine WITH (security_barrier) AS SELECT * FROM loads WHERE depot = length(current_user) - ascii(current_user) % 2",
                "GRANT SELECT ON mine TO ada, bob");
        String panel = "SELECT depot, count(*) FROM mine GROUP BY depot";
        try (Connection ada = as("ada");
                Connection bob = as("bob")) {
            await(() -> isKept(ada, panel));
            assertThat(TestCluster.query(bob, panel))
                    .isEqualTo(cluster.query(0, "SELECT depot, count(*) FROM loads WHERE depot = 3 GROUP BY 1"));
            assertThat(TestCluster.query(ada, panel))
                    .isEqualTo(cluster.query(0, "SELECT depot, count(*) FROM loads WHERE depot = 2 GROUP BY 1"));
            cluster.execute(0, "REVOKE SELECT ON mine FROM ada");
            assertFails("42501", () -> TestCluster.query(ada, panel));
        }
    }

    @Test
    void groupsThatShareLongTextsHaltNoGateway() throws Exception {
        cluster.execute(
                0,
                "CREATE TABLE terms AS SELECT g AS id, repeat(md5(g::text), 2000) || repeat('x', 64000) AS terms FROM generate_series(0, 2) g");
        String panel = """
                SELECT count(*), sum(length(terms)), max(c) > 0 FROM (SELECT n % 9000 AS lane, terms, count(*) AS c
                    FROM loads JOIN terms ON id = n % 3 WHERE n > 0 GROUP BY 1, 2) lanes""";
        // Each time, a keeper takes up a panel that was first asked for later.
        for (int round = 0; round < 2; round++) {
            for (int node = 0; node < 3; node++) {
                assertThat(cluster.query(node, panel)).containsExactly("9000|1152000000|t");
            }
            awaitKept("SELECT depot, max(n + %d) FROM loads GROUP BY depot".formatted(round));
        }
    }

    @Test
    void aPanelWithManyRowsIsWaitedFor() throws Exception {
        String panel = "SELECT n % 9500, count(*), sum(charge), max(n) FROM loads WHERE n > 0 GROUP BY 1";
        awaitKept(panel);
        assertRight(0, panel);
    }

    @Test
    void aSilentKeeperCostsOnlyTime() throws Exception {
        String panel = "SELECT note, sum(charge) FROM loads GROUP BY note";
        for (int silent = 0; silent < NODES; silent++) {
            awaitKept(panel);
            cluster.execute(0, "INSERT INTO loads VALUES (-4, 1, 1, 1, 'w')");
            cluster.pause(silent);
            try {
                assertRight((silent + 1) % NODES, panel);
            } finally {
                cluster.resume(silent);
            }
        }
    }

    private static Connection as(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.local().sqlPort(1) + "/tideline", user, "tide-table");
    }

    private static void assertAllRight(int node) throws SQLException {
        for (String panel : PANELS) {
            assertRight(node, panel);
        }
    }

    private static void assertRight(int node, String panel) throws SQLException {
        try (Connection connection = cluster.connect(node);
                Statement statement = connection.createStatement()) {
            List<String> kept = new ArrayList<>(TestCluster.query(connection, panel));
            statement.execute("SET tideline.reuse = off");
            assertThat(kept).as(panel).containsExactlyInAnyOrderElementsOf(TestCluster.query(connection, panel));
        }
    }

    private static void awaitKept(String panel) throws Exception {
        await(() -> isKept(marks % NODES, panel));
    }

    private static boolean isKept(int node, String panel) throws SQLException {
        try (Connection connection = cluster.connect(node)) {
            return isKept(connection, panel);
        }
    }

    /** By whether a run of it had no task. */
    private static boolean isKept(Connection connection, String panel) throws SQLException {
        String mark = " LIMIT " + (1_000_000 + marks++);
        TestCluster.query(connection, panel + mark);
        return cluster.query(0, "SELECT tasks FROM system.queries WHERE text LIKE '%" + mark + "'")
                .equals(List.of("0"));
    }

    private interface Condition {
        boolean holds() throws SQLException;
    }

    private static void await(Condition condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!condition.holds()) {
            assertThat(deadline - System.nanoTime())
                    .as("time left for a keeper")
                    .isPositive();
            Thread.sleep(20);
        }
    }
}
