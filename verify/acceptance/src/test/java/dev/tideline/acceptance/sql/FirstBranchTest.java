package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Under LIMIT 1, a UNION ALL needs no branch after the first that has a row. */
class FirstBranchTest extends SharedCluster {
    /** The second branch has no row, and would take hours to find that out. */
    @Test
    void aLaterBranchIsNotWaitedFor() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '5s'");
            assertThat(TestCluster.query(connection, """
                    SELECT 1 UNION ALL SELECT i FROM generate_series(1, 10000000000000) i WHERE i % 7 = i % 5 + 8
                    LIMIT 1""")).containsExactly("1");
        }
    }

    @Test
    void aRecursionsRowComesBeforeADefault() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE hops(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM hops WHERE n < 50)
                SELECT max(n) FROM hops UNION ALL SELECT 0 LIMIT 1""")).containsExactly("50");
    }

    @BeforeAll
    static void createRates() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE agreed_rates AS SELECT 1 AS lane, 10 AS rate");
        CLUSTER.execute(
                0,
                "CREATE TABLE quoted_rates AS SELECT * FROM (VALUES (1, 'n/a'), (2, '20'), (5, '?')) v (lane, rate)");
        CLUSTER.execute(
                0, "CREATE TABLE old_rates AS SELECT * FROM (VALUES (1, '?'), (2, '?'), (3, '30')) v (lane, rate)");
    }

    @Test
    void aCorrelatedSubquerySparesALaterBranchForTheRowsThatAnEarlierOneAnswers() throws SQLException {
        assertThat(ratesUpTo(4, "lane = asked")).containsExactly("10", "20", "30", "0");
    }

    @Test
    void aCorrelatedSubqueryRaisesTheErrorOfABranchThatItNeeds() {
        TestCluster.assertFails("22P02", () -> ratesUpTo(5, "lane = asked"));
    }

    private static List<String> ratesUpTo(int lane, String correlation) throws SQLException {
        return CLUSTER.query(0, """
                WITH rates AS (SELECT lane, rate FROM agreed_rates UNION ALL SELECT lane, rate::int FROM quoted_rates
                               UNION ALL SELECT lane, rate::int FROM old_rates)
                SELECT coalesce((SELECT rate FROM rates WHERE %s LIMIT 1), 0)
                FROM generate_series(1, %d) asked ORDER BY asked""".formatted(correlation, lane));
    }

    @Test
    void aLaterBranchWithARecursionIsNotWaitedFor() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = '5s'");
            assertThat(TestCluster.query(connection, """
                    WITH RECURSIVE endless(n) AS (SELECT 0 UNION ALL SELECT 1 - n FROM endless)
                    SELECT 7 UNION ALL SELECT max(n) FROM endless LIMIT 1""")).containsExactly("7");
        }
    }
}
