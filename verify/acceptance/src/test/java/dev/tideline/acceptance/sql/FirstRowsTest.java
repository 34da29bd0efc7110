package dev.tideline.acceptance.sql;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rows come first where no ORDER BY says so. {@code sql/sequences.sql} has the forms that PostgreSQL answers under any plan. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FirstRowsTest extends SharedCluster {
    private static final String COUNTING = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) ";

    @BeforeAll
    static void createTable() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE first_scores PARTITION BY HASH (k) PARTITIONS 4 AS
                SELECT n AS k, n * 17 % 41 AS score FROM generate_series(1, 40) g (n)""");
    }

    @Test
    void aSortedSubqueryKeepsItsOrderThroughUnionAll() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT string_agg(score::text, ',')
                FROM ((SELECT score FROM first_scores ORDER BY score DESC LIMIT 3) UNION ALL SELECT 0) best""")).containsExactly("40,39,38,0");
    }

    @Test
    void aSortedSubqueryKeepsItsOrderBesideManyUnsortedRows() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT string_agg(score::text, ',')
                FROM ((SELECT score FROM first_scores ORDER BY score DESC LIMIT 3) UNION ALL SELECT 0 FROM first_scores WHERE k < 3) best""")).containsExactly("40,39,38,0,0");
    }

    /** Rows that have a match leave the join first. No one order is certain, so the query has many tries to go wrong. */
    @Test
    void aLimitAboveAWrittenJoinTakesTheFirstRowsOfARecursion() throws SQLException {
        for (int tries = 0; tries < 50; tries++) {
            assertThat(CLUSTER.query(tries % 5, """
                    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100)
                    SELECT n, score FROM r LEFT JOIN first_scores ON k = n - 20 LIMIT 3""")).containsExactly("1|NULL", "2|NULL", "3|NULL");
        }
    }

    @Test
    void aLimitBesideASubqueryTakesTheFirstRowsOfARecursion() throws SQLException {
        for (int tries = 0; tries < 50; tries++) {
            assertThat(CLUSTER.query(tries % 5, """
                    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100)
                    SELECT n, (SELECT max(score) FROM first_scores WHERE k = n - 20) FROM r LIMIT 3""")).containsExactly("1|NULL", "2|NULL", "3|NULL");
        }
    }

    @Test
    void aLimitThatIsReadTwiceEndsARecursionThatBranches() throws SQLException {
        assertThat(CLUSTER.query(1, """
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT (n + d) % 5 FROM r, (VALUES (1), (2)) v (d)),
                    few AS (SELECT n FROM r LIMIT 3)
                SELECT count(*), sum(a.n) FROM few a, few b""")).containsExactly("9|18");
    }

    /** The first levels have one row each, and say nothing of those to come. */
    @Test
    void aLimitEndsARecursionThatBeginsToBranchLate() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r JOIN first_scores ON k = 1 OR n > 3)
                SELECT n FROM r WHERE n - 2 IN (SELECT k FROM first_scores) LIMIT 3""")).containsExactly("3", "4", "5");
    }

    /** The long branch would take days to read. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
                    VALUES (-1), (-2) UNION ALL %s; true; -1 -2 0 0
                    %s UNION ALL VALUES (-1), (-2); true; 0 0 0 0
                    (SELECT -k FROM first_scores ORDER BY k LIMIT 3) UNION ALL %s UNION ALL SELECT 9; n NOT IN (-2, 0); -1 -3 1 1
                    """)
    void aLimitOverAUnionDoesNotReadAllOfAnUnsortedBranch(String union, String condition, String expected)
            throws SQLException {
        String branch = "SELECT %s FROM generate_series(1, 100000000000000) g (x)"
                .formatted(condition.equals("true") ? "x * 0" : "x % 1000 / 999");
        assertThat(CLUSTER.query(
                        0, "SELECT n FROM (%s) u (n) WHERE %s LIMIT 4".formatted(union.formatted(branch), condition)))
                .containsExactly(expected.split(" "));
    }

    @Test
    void theFirstRowsOfAnEndlessRecursionCanBeJoinedAndStored() throws SQLException {
        String query = COUNTING + "SELECT n FROM first_scores JOIN r ON k = n - 5000 LIMIT 2";
        CLUSTER.execute(0, "CREATE TABLE first_stored AS " + query);
        CLUSTER.execute(0, "INSERT INTO first_stored " + query + " OFFSET 10");
        assertThat(CLUSTER.query(0, "SELECT n FROM first_stored ORDER BY n"))
                .containsExactly("5001", "5002", "5011", "5012");
    }

    @Test
    void aLimitStillEndsTwoEndlessRecursionsThatAreJoined() throws SQLException {
        assertThat(CLUSTER.query(0, COUNTING + "SELECT a.n = 2 * b.n FROM r a JOIN r b ON a.n = 2 * b.n LIMIT 2"))
                .containsExactly("t", "t");
    }

    @Test
    void anErrorCountsOnlyIfItComesBeforeTheLimitIsFull() throws SQLException {
        String query =
                COUNTING + "SELECT n FROM r WHERE n NOT IN (SELECT k FROM first_scores) AND 1 / (n - 50) < 1 LIMIT ";
        assertThat(CLUSTER.query(0, query + 9)).hasSize(9).endsWith("49");
        assertFails("22012", () -> CLUSTER.query(0, query + 10));
    }

    @Test
    void aSearchThatNeverFillsItsLimitMeetsItsTimeout() {
        assertFails(
                "57014",
                () -> CLUSTER.execute(
                        0,
                        "SET statement_timeout = '300ms'; " + COUNTING
                                + "SELECT n FROM r JOIN first_scores ON k = -n LIMIT 1"));
    }

    @Test
    void whatCouldNeverEndIsRefused() {
        assertFails(
                "0A000",
                () -> CLUSTER.query(0, COUNTING + "SELECT (SELECT n FROM r WHERE n > k LIMIT 1) FROM first_scores"));
    }
}
