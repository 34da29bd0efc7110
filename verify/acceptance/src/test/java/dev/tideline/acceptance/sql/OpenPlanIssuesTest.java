package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Queries whose plans are known to fail, to wait or to do far more work than they should. */
@Timeout(300)
class OpenPlanIssuesTest {
    private static final TestCluster CLUSTER = TestCluster.create(5, "512m");

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().start();
        CLUSTER.execute(0, """
                CREATE TABLE t AS SELECT k, CASE k WHEN 7 THEN 'x' ELSE k::text END AS code
                FROM generate_series(1, 200000) k""");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    @KnownIssue(name = "unasked-rows-fail-keyed-recursions-and-limits", failsWith = "division by zero")
    void anUnaskedRecursionUnderALimitOfThousandsOfRowsFailsNothing() throws SQLException {
        List<String> keys = CLUSTER.query(0, """
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + (3 - n) / (3 - n) FROM r)
                SELECT k FROM t WHERE k < 3 AND CASE WHEN k % 9 > 2 THEN k IN (SELECT n FROM r LIMIT 5000) ELSE true END""");
        assertThat(keys).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    @KnownIssue(name = "hidden-errors-can-be-slow", failsWith = "its scans")
    void nestedCorrelatedSubqueriesDoNotMultiplyTheirPlans() throws SQLException {
        String median = "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM t";
        List<String> plan = CLUSTER.query(
                0, "EXPLAIN SELECT (%1$s b WHERE k < a.k AND k IN (%1$s WHERE k < b.k)) FROM t a".formatted(median));
        assertThat(plan.stream().takeWhile(line -> !line.startsWith("Stage")).filter(line -> line.contains("Scan t")))
                .as("its scans")
                .hasSize(3);
    }

    @Test
    @KnownIssue(name = "hidden-errors-can-be-slow", failsWith = "timeout")
    void aFullJoinIsHashedThoughAKeyHasFailed() throws SQLException {
        String pairs = "SELECT count(*) FROM t a FULL JOIN t b ON a.code::int = b.k";
        assertThat(promptly("SELECT count(*) FROM t WHERE CASE WHEN k % 2 = 2 THEN (" + pairs + ") > 0 ELSE true END"))
                .containsExactly("200000");
    }

    @Test
    @KnownIssue(name = "hidden-errors-can-be-slow", failsWith = "timeout")
    void millionsOfUnaskedRowsThatFailAreSkippedQuickly() throws SQLException {
        List<String> count = promptly("""
                SELECT count(*) FROM t WHERE k < 3 AND 10 = (
                  SELECT max(10 / (g < 6)::int) FROM generate_series(1, 20000000) g WHERE g::text::int = k)""");
        assertThat(count).containsExactly("2");
    }

    @Test
    @KnownIssue(name = "limit-does-not-end-outer-joined-recursion", failsWith = "timeout")
    void aLimitEndsARecursionThatIsCorrelatedWithTheRowsOfAnUnsortedLimit() throws SQLException {
        List<String> found = promptly("""
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0)
                SELECT (SELECT n FROM r WHERE n = k LIMIT 1) FROM (SELECT k FROM t WHERE k < 3 LIMIT 2) o""");
        assertThat(found).containsExactlyInAnyOrder("1", "2");
    }

    private static List<String> promptly(String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '3s'");
            return TestCluster.query(connection, query);
        }
    }
}
