package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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
    @KnownIssue(name = "deep-statements-outgrow-node-memory", failsWith = "more than 500 places")
    void tablesMayBeReadInManyPlaces() throws SQLException {
        assertThat(cluster.query(3, "SELECT x FROM one" + " UNION SELECT x FROM one".repeat(500)))
                .containsExactly("1");
    }

    /** Each condition is written out over the table's column, so the plan grows with the square of the depth. Long constants show that without filling a heap. */
    @Test
    @KnownIssue(name = "deep-statements-outgrow-node-memory", failsWith = "takes over 16 MB")
    void derivedTablesThatComputeAndFilterMayNestDeeply() throws SQLException {
        String level = "(SELECT replace(year, '%s', 'b') AS year FROM ".formatted("a".repeat(2000));
        String nested = level.repeat(150) + "one" + " WHERE year <> '') q".repeat(150);
        assertThat(cluster.query(3, "SELECT year FROM " + nested)).containsExactly("2026");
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
