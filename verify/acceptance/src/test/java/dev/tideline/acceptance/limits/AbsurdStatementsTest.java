package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each dimension of a statement is bounded where it enters, and what is within the bounds is answered. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AbsurdStatementsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5, "512m");
        cluster.execute(0, "CREATE TABLE one AS SELECT 1 AS x, TIMESTAMP '2026-01-05' AS at, '2026' AS year");
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    void queriesAndTablesHaveAtMostPostgresColumns() throws SQLException {
        assertThat(cluster.query(1, "SELECT " + list(1664, ",", _ -> "x") + " FROM one"))
                .hasSize(1);
        cluster.execute(1, "CREATE TABLE widest (" + list(1600, ",", n -> "c" + n + " int") + ")");
        for (String statement : List.of(
                "SELECT " + list(1665, ",", _ -> "x") + " FROM one",
                "VALUES (" + list(1665, ",", _ -> "1") + ")",
                "CREATE TABLE wider (" + list(1601, ",", n -> "c" + n + " int") + ")",
                "CREATE TABLE wider AS SELECT *, 1 AS x FROM widest",
                "SELECT * FROM " + "(SELECT *,*,*,*,*,*,*,*,*,* FROM ".repeat(9) + "one" + ") t".repeat(9))) {
            assertThat(assertFails("53200", () -> cluster.execute(1, statement)))
                    .contains("columns");
        }
    }

    @Test
    void patternsForTimesAreBounded() throws SQLException {
        assertThat(cluster.query(2, "SELECT length(to_char(at, repeat('Day', 6000))) FROM one"))
                .containsExactly("54000");
        assertFails("53200", () -> cluster.query(2, "SELECT to_char(at, repeat('Day', 20000)) FROM one"));
        assertFails("53200", () -> cluster.query(2, "SELECT to_date(year, repeat('-', 60000)) FROM one"));
    }

    @Test
    void deepStatementsAreAnswered() throws SQLException {
        for (String query : List.of(
                "SELECT " + "(".repeat(3000) + "x" + ")".repeat(3000) + " FROM one",
                "SELECT x" + " + x - x".repeat(150) + " FROM one",
                "SELECT " + "abs(".repeat(400) + "x" + ")".repeat(400) + " FROM one",
                "SELECT x FROM " + "(SELECT x FROM ".repeat(800) + "one" + ") t".repeat(800))) {
            assertThat(cluster.query(3, query)).containsExactly("1");
            assertThat(cluster.query(3, "EXPLAIN " + query)).isNotEmpty();
        }
    }

    /** As tools write them. PostgreSQL answers each. */
    @Test
    void longChainsAreAnswered() throws SQLException {
        for (String query : List.of(
                "SELECT x" + " + x - x".repeat(1000) + " FROM one",
                "SELECT length(x::text" + " || one.x::text".repeat(1999) + ") / 2000 FROM one",
                "SELECT " + "CASE WHEN x = 0 THEN 0 ELSE ".repeat(1500) + "x" + " END".repeat(1500) + " FROM one",
                "SELECT x FROM one WHERE " + "x::text LIKE '2%' OR x BETWEEN 2 AND 3 AND x > 0 OR ".repeat(1000)
                        + "x = 1",
                "SELECT count(*) / 3000 FROM (SELECT 1" + " UNION ALL SELECT 1".repeat(2999) + ") u",
                "SELECT 1" + " UNION SELECT 1".repeat(2999))) {
            assertThat(cluster.query(3, query)).containsExactly("1");
        }
    }

    @Test
    void tablesMayBeReadInManyPlaces() throws SQLException {
        assertThat(cluster.query(3, "SELECT x FROM one" + " UNION SELECT x FROM one".repeat(500)))
                .containsExactly("1");
        cluster.execute(
                3,
                "CREATE TABLE broad AS SELECT " + list(120, ", ", n -> n + " AS c" + n),
                "CREATE TABLE many AS SELECT x FROM generate_series(1, 20000) g (x)");
        String branches = list(2000, " UNION ALL ", n -> "SELECT c1 + " + n + " AS x FROM broad");
        assertThat(cluster.query(3, "SELECT sum(x) FROM (" + branches + ") u")).containsExactly("2001000");
        // Side by side, these would not fit.
        String groupings = list(2000, " UNION ALL ", n -> "SELECT max(x + " + n + ") FROM many GROUP BY x % 5000");
        assertThat(cluster.query(3, "SELECT count(*) FROM (" + groupings + ") u"))
                .containsExactly("10000000");
    }

    /** The text is short, but each scan has splits of its own, which together would be more than the heap. */
    @Test
    void theSplitsOfManyScansAreChargedToTheirQuery() throws SQLException {
        cluster.execute(
                4,
                "CREATE TABLE spread (k INTEGER, v INTEGER) PARTITION BY HASH (k) PARTITIONS 800",
                "INSERT INTO spread SELECT x, x FROM generate_series(1, 8000) g (x)");
        // Equal scans would run once, so each has a filter of its own that drops nothing.
        String doubled = "WITH a0 AS (SELECT k, max(v) FROM spread GROUP BY k), "
                + IntStream.range(0, 11)
                        .mapToObj(n -> "a%d AS (SELECT * FROM a%d WHERE k <> -%d UNION ALL SELECT * FROM a%d)"
                                .formatted(n + 1, n, n + 1, n))
                        .collect(Collectors.joining(", "));
        assertThat(assertFails("53200", () -> cluster.query(4, doubled + " SELECT count(*) FROM a11")))
                .as("refused by the pool, before the heap is full")
                .doesNotContain("ran short of memory");
        assertThat(assertFails(
                        "53200", () -> cluster.query(4, doubled + " SELECT * FROM a11 UNION ALL SELECT * FROM a11")))
                .contains("reads tables in more than");
        assertThat(cluster.query(4, doubled + " SELECT count(*) FROM a6")).containsExactly("512000");
    }

    /** It needs cores to spare, so the usual run has {@code LateBranchesTest} instead. */
    @Test
    @Tag("long")
    void everyBranchGivesItsRowsThoughAPartitionIsLost() throws Exception {
        try (TestCluster damaged = TestCluster.start(5, "512m")) {
            damaged.execute(
                    0,
                    "CREATE TABLE holed PARTITION BY HASH (x) PARTITIONS 16 AS SELECT x FROM generate_series(1, 400) g (x)");
            long segment = Long.parseLong(
                    damaged.query(0, "SELECT max(segment) FROM system.replicas").getFirst());
            // Stopped, they keep nothing of it in memory.
            damaged.kill(0, 1, 2, 3, 4);
            try (Stream<Path> files = Files.walk(damaged.directory())) {
                for (Path file : files.toList()) {
                    if (file.getFileName().toString().matches("%016x-.*segment".formatted(segment))) {
                        Files.delete(file);
                    }
                }
            }
            damaged.restart();
            Set<String> branches = new HashSet<>();
            try (StreamingClient client = new StreamingClient(damaged.url(0))) {
                client.run("SET tideline.partition_deadline = '2s'");
                String union = list(200, " UNION ALL ", n -> "SELECT " + n + ", x FROM holed");
                // Nodes that have just started take about that long to compile their code.
                assertFails("58000", () -> client.run(union));
                assertFails("58000", () -> client.run(union, row -> branches.add(row[0])));
            }
            assertThat(branches.size()).as("branches that gave rows").isEqualTo(200);
        }
    }

    @Test
    void longNumbersAreAnswered() throws SQLException {
        String tiny = "0." + "0".repeat(16_000) + "1";
        assertThat(cluster.query(2, "SELECT x + " + tiny + " > x FROM one")).containsExactly("t");
        try (Connection connection = cluster.connect(2);
                PreparedStatement statement = connection.prepareStatement("SELECT length(?::text)")) {
            statement.setBigDecimal(1, new BigDecimal("0." + "7".repeat(3000)));
            assertThat(TestCluster.rows(statement.executeQuery())).containsExactly("3002");
        }
    }

    @Test
    void aBlockMayHaveManySavepointsAndCursors() throws SQLException {
        try (Connection connection = cluster.connect(2);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            for (int thousands = 0; thousands < 12; thousands++) {
                statement.execute("SAVEPOINT s;".repeat(1000));
            }
            statement.execute(list(150, ";", n -> "DECLARE c" + n + " CURSOR FOR SELECT " + n));
            assertThat(TestCluster.query(connection, "FETCH c149")).containsExactly("149");
        }
    }

    /** Written out over the table's column, the conditions would grow with the square of the depth. */
    @Test
    void derivedTablesThatComputeAndFilterMayNestDeeply() throws SQLException {
        String level = "(SELECT replace(year, '%s', 'b') AS year FROM ".formatted("a".repeat(2000));
        String nested = level.repeat(150) + "one" + " WHERE year <> '') q".repeat(150);
        assertThat(cluster.query(3, "SELECT year FROM " + nested)).containsExactly("2026");
        String counting = "(SELECT x + 1 AS x FROM ".repeat(1000) + "one" + " WHERE x > 0) q".repeat(1000);
        assertThat(cluster.query(3, "SELECT x FROM " + counting)).containsExactly("1001");
    }

    /** The filters become one, so only what reads the plan before the rewriter meets its depth. */
    @Test
    void aDeepQueryOfConstantsIsStored() throws SQLException {
        String deep = "(SELECT x FROM ".repeat(600) + "(VALUES (1), (2)) v (x)" + " WHERE x > 1) t".repeat(600);
        cluster.execute(0, "CREATE TABLE deep AS SELECT x FROM " + deep);
        assertThat(cluster.query(0, "SELECT x FROM deep")).containsExactly("2");
    }

    /** With stacks of 8 MB, these sessions held 560 MB. */
    @Test
    void sessionsDoNotKeepTheStacksOfDeepStatements() throws SQLException, IOException {
        List<Connection> sessions = new ArrayList<>();
        try {
            while (sessions.size() < 70) {
                sessions.add(cluster.connect(4));
                String endless = "SELECT " + "CASE WHEN ".repeat(30_000);
                assertFails("53200", () -> sessions.getLast().createStatement().execute(endless));
            }
            assertThat(residentMegabytes(
                            cluster.local().process(4).orElseThrow().pid()))
                    .isLessThan(750);
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
    }

    private static long residentMegabytes(long process) throws IOException {
        String line = Files.readAllLines(Path.of("/proc", "" + process, "status")).stream()
                .filter(each -> each.startsWith("VmRSS"))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", "")) >> 10;
    }
}
