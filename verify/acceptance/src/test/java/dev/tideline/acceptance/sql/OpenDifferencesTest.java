package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Where Tideline is known to depart from PostgreSQL. Each test expects what PostgreSQL 15 gives. */
class OpenDifferencesTest extends SharedCluster {
    @BeforeAll
    static void createTable() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE open_scores PARTITION BY HASH (k) PARTITIONS 4 AS
                SELECT n AS k, n * 17 % 41 AS score FROM generate_series(1, 40) g (n)""");
    }

    @Test
    void aSortedSubqueryKeepsItsOrderThroughUnionAll() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT string_agg(score::text, ',')
                FROM ((SELECT score FROM open_scores ORDER BY score DESC LIMIT 3) UNION ALL SELECT 0) best""")).containsExactly("40,39,38,0");
    }

    @Test
    @KnownIssue(name = "order-is-lost-in-union-all", failsWith = "38,39,40")
    void aSortedSubqueryKeepsItsOrderBesideManyUnsortedRows() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT string_agg(score::text, ',')
                FROM ((SELECT score FROM open_scores ORDER BY score DESC LIMIT 3) UNION ALL SELECT 0 FROM open_scores WHERE k < 3) best""")).containsExactly("40,39,38,0,0");
    }

    /** Rows that have a match leave the join first. No one order is certain, so the query has many tries to go wrong. */
    @Test
    @KnownIssue(name = "limit-over-a-recursion-takes-any-rows", failsWith = "the first rows")
    void aLimitAboveAWrittenJoinTakesTheFirstRowsOfARecursion() throws SQLException {
        for (int tries = 0; tries < 50; tries++) {
            assertThat(CLUSTER.query(tries % 5, """
                    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100)
                    SELECT n, score FROM r LEFT JOIN open_scores ON k = n - 20 LIMIT 3"""))
                    .as("the first rows")
                    .containsExactly("1|NULL", "2|NULL", "3|NULL");
        }
    }

    @Test
    void aLimitAboveAJoinTakesTheFirstRowsOfARecursion() throws SQLException {
        for (int tries = 0; tries < 50; tries++) {
            assertThat(CLUSTER.query(tries % 5, """
                    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100)
                    SELECT n, (SELECT max(score) FROM open_scores WHERE k = n - 20) FROM r LIMIT 3"""))
                    .as("the first rows")
                    .containsExactly("1|NULL", "2|NULL", "3|NULL");
        }
    }
}
