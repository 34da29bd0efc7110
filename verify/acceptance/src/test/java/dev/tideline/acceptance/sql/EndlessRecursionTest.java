package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A LIMIT ends a recursion that has a condition, and yet no end. The expected totals are PostgreSQL's. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndlessRecursionTest extends SharedCluster {
    private static final String RECURSIONS = """
            WITH RECURSIVE r (n, hops) AS (SELECT x, 0 FROM starts UNION ALL SELECT n, hops + 1 FROM r WHERE hops < 2 OR n = 1),
              few (n) AS (SELECT 5 UNION ALL SELECT n + 1 FROM few WHERE n < 50),
              many (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM many WHERE n < 5000)
            """;

    @BeforeAll
    static void createTable() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE starts AS SELECT x FROM generate_series(1, 20) g (x)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT x - n FROM starts LEFT JOIN r ON x = n LIMIT 120; 120|0
            SELECT hops FROM (SELECT 1) one (x) LEFT JOIN r ON x = n LIMIT 10; 10|45
            SELECT hops FROM r FULL JOIN starts ON x = n LIMIT 62; 62|67
            SELECT x / coalesce(sign(n)::int, 0) FROM starts FULL JOIN r ON x = hops LIMIT 62; 62|67
            SELECT DISTINCT hops FROM r WHERE hops = 2 UNION ALL SELECT n FROM few WHERE n < 0 LIMIT 1; 1|2
            SELECT (SELECT v FROM (SELECT x, x FROM starts WHERE x > 3 UNION ALL SELECT n, hops FROM r) u (k, v) WHERE k = o.x LIMIT 1) FROM starts o; 20|204
            SELECT (SELECT hops FROM r WHERE hops > x * 10 LIMIT 1) FROM starts; 20|2120
            SELECT (SELECT hops FROM r WHERE n = x LIMIT 1 OFFSET 2) FROM starts; 20|40
            SELECT hops FROM starts, LATERAL (SELECT hops FROM r WHERE n = x LIMIT 3) l; 60|60
            SELECT x FROM starts WHERE x - 1 NOT IN (SELECT hops FROM r WHERE n = x LIMIT 2); 18|207
            SELECT (SELECT hops FROM r WHERE hops = x LIMIT 1) FROM (SELECT x FROM starts ORDER BY x LIMIT 3) o; 3|6
            SELECT (SELECT hops FROM r WHERE hops = x * 9 LIMIT 1) / x FROM (SELECT x FROM starts ORDER BY x % 2 LIMIT 3) o; 3|27
            SELECT (SELECT hops FROM r WHERE hops = x * i LIMIT 1) / x FROM (SELECT x, row_number() OVER () AS i FROM starts) o; 20|210
            """)
    void aLimitThatIsFullEndsIt(String query, String totals) throws SQLException {
        assertTotals(query, totals);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT x FROM few FULL JOIN starts ON x = n LIMIT 99; 50|210
            SELECT x FROM starts FULL JOIN few ON x = n WHERE n IS NULL LIMIT 4; 4|10
            SELECT x FROM (SELECT 1) one (x) LEFT JOIN few ON x = n LIMIT 1; 1|1
            SELECT (SELECT n FROM many WHERE n = x * 1000 LIMIT 1) FROM starts; 20|15000
            """)
    void oneThatIsNotGetsTheRowsWithoutAPartner(String query, String totals) throws SQLException {
        assertTotals(query, totals);
    }

    @Test
    @KnownIssue(name = "limit-does-not-end-outer-joined-recursion", failsWith = "timeout")
    void aLimitEndsItThoughTheKeptSideHasAnOrder() {
        assertThatCode(() -> CLUSTER.execute(
                        0,
                        "SET statement_timeout = '5s';" + RECURSIONS
                                + "SELECT hops FROM (VALUES (1), (2)) v (x) LEFT JOIN r ON x = n LIMIT 9"))
                .doesNotThrowAnyException();
    }

    @Test
    @KnownIssue(name = "correlated-filter-above-limit-never-ends", failsWith = "timeout")
    void aLimitEndsItBeneathASecondCorrelation() {
        String query =
                "SELECT (SELECT max(hops) FROM (SELECT hops FROM r WHERE n = x LIMIT 3) l WHERE hops < x) FROM starts";
        assertThatCode(() -> CLUSTER.execute(0, "SET statement_timeout = '3s';" + RECURSIONS + query))
                .doesNotThrowAnyException();
    }

    @Test
    void aLimitOverProductsOfDoublesNeedsNoWholeLevel() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE wide AS SELECT g AS id, g % 100 AS k, (g % 1000 - 500)::float8 AS t
                FROM generate_series(1, 200000) g""");
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE w (k, x) AS (
                  SELECT k, id * 1.8::float8 FROM wide UNION SELECT b.k, x * b.t FROM w JOIN wide b ON b.k = w.k)
                SELECT * FROM w LIMIT 5""")).hasSize(5);
    }

    @Test
    void anUnaskedRecursionOfDoublesFailsNothing() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE w (n) AS (
                  SELECT -(x - 3)::float8 FROM starts WHERE x % 20 = 3 UNION SELECT n + (4 - n) / (4 - n) FROM w WHERE n > -1)
                SELECT CASE WHEN x % 50 > 40 THEN (SELECT count(*) FROM (TABLE w LIMIT 5000) l) END FROM starts""")).hasSize(20);
    }

    private static void assertTotals(String query, String totals) throws SQLException {
        assertThat(CLUSTER.query(0, RECURSIONS + "SELECT count(*), sum(v) FROM (" + query + ") q (v)"))
                .containsExactly(totals);
    }
}
