package dev.tideline.acceptance.sql;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query may have sent rows when its subquery fails on one that nobody asks for. It must then give each just once. */
class UnaskedRowsTest extends SharedCluster {
    @BeforeAll
    static void createTables() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE asking PARTITION BY HASH (k) PARTITIONS 16 AS
                SELECT n AS k, repeat('x', 60) || n AS note FROM generate_series(1, 100000) g (n)""");
        CLUSTER.execute(0, """
                CREATE TABLE asked PARTITION BY HASH (k) PARTITIONS 16 AS
                SELECT n AS k, 1 AS x FROM generate_series(1, 100000) g (n)""");
        CLUSTER.execute(0, "INSERT INTO asked VALUES (100001, 0)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            k FROM asking o WHERE EXISTS (SELECT 1 FROM asked i WHERE i.k = o.k AND 10 / x > 1); 100000
            k, repeat(note, 8) FROM asking o WHERE k IN (SELECT k * 1 / x FROM asked i WHERE i.k = o.k); 100000
            k, (SELECT max(10 / x) FROM asked i WHERE i.k = o.k) FROM asking o; 100000
            k, (SELECT max(10 / x) FROM asked i WHERE i.k = o.k) FROM asking o ORDER BY k; 100000
            k, (SELECT max(10 / x) FROM asked i WHERE i.k = o.k / 2) FROM asking o ORDER BY k LIMIT 900; 900
            k, (SELECT 10 / x FROM asked i WHERE i.k::text::int = o.k ORDER BY 1 LIMIT 1) FROM asking o; 100000
            k, tenth, repeat(note, 8) FROM (SELECT k, 10 / x AS tenth FROM asked) v JOIN asking USING (k); 100000
            k, CASE WHEN k % 2 = 0 THEN (SELECT max(10 / x) FROM asked i WHERE i.k = o.k) END FROM asking o LIMIT 99000; 99000
            """)
    void everyRowComesOnce(String query, int rows) throws SQLException {
        for (int node = 0; node < 3; node++) {
            List<String> answer = CLUSTER.query(node, "SELECT " + query);
            assertThat(answer.size()).isEqualTo(rows);
            assertThat(answer.stream()
                            .map(row -> row.split("\\|")[0])
                            .distinct()
                            .count())
                    .isEqualTo(rows);
        }
    }

    @Test
    void aCaseGuardsARecursionWithAKey() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT k, 10 / x FROM asked WHERE k > 99990 UNION SELECT n + 1, cost + 1 FROM r WHERE n < 3)
                SELECT CASE WHEN k > 5 THEN (SELECT max(cost) FROM r) ELSE k END FROM asking WHERE k < 3""")).containsExactlyInAnyOrder("1", "2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT k, 10 / x FROM asked WHERE k > 99990 UNION SELECT n + 1, cost + 1 FROM r WHERE n < 3
            SELECT 99998, 0 UNION SELECT k + 1, cost + 10 / x FROM r JOIN asked ON k = n
            """)
    void aRecursionWithAKeyFailsOnlyForARowThatAsksForIt(String recursion) throws SQLException {
        String query = "WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (" + recursion
                + ") SELECT CASE WHEN k > 2 THEN (SELECT count(*) FROM r) ELSE k END FROM asking WHERE k < ";

        assertThat(CLUSTER.query(0, query + 3)).containsExactlyInAnyOrder("1", "2");
        assertThatThrownBy(() -> CLUSTER.query(0, query + 4)).hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k = (SELECT n FROM r WHERE n IN (SELECT -k FROM asked WHERE k < 3) LIMIT 1)",
                "EXISTS (SELECT 1 FROM r JOIN asked a ON a.k = n - 9)"
            })
    void soDoesOneThatALimitWouldEnd(String test) throws SQLException {
        String query =
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + (3 - n) / (3 - n) FROM r) SELECT k FROM asking"
                        + " WHERE k < %d AND CASE WHEN k > 2 THEN " + test + " ELSE true END";

        assertThat(CLUSTER.query(0, query.formatted(3))).containsExactlyInAnyOrder("1", "2");
        assertThatThrownBy(() -> CLUSTER.query(0, query.formatted(4))).hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k IN (SELECT n FROM r LIMIT 5)",
                "k = (SELECT n FROM r LIMIT 1 OFFSET 4)",
                "k < (SELECT count(*) FROM (TABLE r LIMIT 5) few)",
                "k NOT IN (SELECT n + 9 FROM r LIMIT 3 OFFSET 2)"
            })
    void andOneUnderALimitOfSeveralRows(String test) throws SQLException {
        String query = "WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + (3 - n) / (3 - n) FROM c WHERE n > 0),"
                + " r AS (SELECT n FROM c JOIN asking ON k = n) SELECT k FROM asking"
                + " WHERE k < %d AND CASE WHEN k %% 9 > 2 THEN " + test + " ELSE true END";

        assertThat(CLUSTER.query(0, query.formatted(3))).containsExactlyInAnyOrder("1", "2");
        assertThatThrownBy(() -> CLUSTER.query(0, query.formatted(4))).hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LEFT", "FULL"})
    void anUnreadAggregateBehindAnOuterJoinFailsNothing(String kind) throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), sum(k) FROM (SELECT g.*, n FROM generate_series(0, 2) n %s JOIN
                  (SELECT k, sum(10 / x) FROM asked WHERE k > 99997 GROUP BY k) g ON k %% 2 = n LIMIT 9) shares""".formatted(kind))).containsExactly("4|399998");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE g UNION ALL SELECT k, -s FROM g UNION ALL SELECT NULL, k FROM asking WHERE k < 9",
                "SELECT g.* FROM asking a LEFT JOIN g ON a.k % 2 = coalesce(g.k, 0) % 2 * 2 WHERE a.k < 9",
                "SELECT a.s AS t, b.s FROM g a FULL JOIN g b ON a.k = b.k + 3"
            })
    void bothReadsOfALimitOverSuchAggregatesGetTheSameRows(String rows) throws SQLException {
        for (int limit = 1; limit < 24; limit += 2) {
            assertThat(CLUSTER.query(0, """
                    WITH g AS (SELECT nullif(k %% 7, 0) AS k, sum(1000000 / k) AS s FROM asking GROUP BY 1), few AS (%s LIMIT %d)
                    TABLE few EXCEPT ALL TABLE few""".formatted(rows, limit))).isEmpty();
        }
    }

    @Test
    void anUnreadAggregateBehindAUnionFailsNothing() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), sum(k)
                FROM (SELECT k, sum(10 / x) FROM asked WHERE k > 99997 GROUP BY k UNION ALL SELECT 2, 2 LIMIT 9) shares""")).containsExactly("5|400000");
    }

    @Test
    @KnownIssue(name = "unasked-rows-fail-keyed-recursions-and-limits", failsWith = "division by zero")
    void norOneBehindAUnionOfManyBranches() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), sum(k)
                FROM (SELECT k, sum(10 / x) FROM asked WHERE k > 99997 GROUP BY k %s LIMIT 99) shares""".formatted(" UNION ALL SELECT k, k FROM asking WHERE k = 2".repeat(40))))
                .containsExactly("5|400078");
    }

    @Test
    void norDoesAnUnreadTotal() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), sum(k)
                FROM (SELECT 1 AS k, sum(10 / x) FROM asked UNION ALL SELECT k, k FROM asking WHERE k < 4 LIMIT 9) shares""")).containsExactly("3|7");
    }

    @Test
    void anUnreadAggregateBeneathALimitThatIsReadTwiceFailsNothing() throws SQLException {
        CLUSTER.execute(0, "CREATE VIEW shares AS SELECT k, sum(10 / x) FROM asked WHERE k > 99997 GROUP BY k LIMIT 9");
        assertThat(CLUSTER.query(0, "SELECT count(DISTINCT k), sum(k) FROM shares"))
                .containsExactly("4|399998");
    }

    @Test
    void everyRowIsStoredOnce() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE answered AS
                SELECT k, (SELECT max(10 / x) FROM asked i WHERE i.k = o.k) AS tenth FROM asking o""");
        assertThat(CLUSTER.query(0, "SELECT count(*), count(DISTINCT k), sum(tenth) FROM answered"))
                .containsExactly("100000|100000|1000000");
    }

    @Test
    void explainAnalyzeShowsThePlanThatGaveTheRows() throws SQLException {
        List<String> lines = CLUSTER.query(0, """
                EXPLAIN ANALYZE SELECT k FROM asking o WHERE EXISTS (SELECT 1 FROM asked i WHERE i.k = o.k AND 10 / x > 1)""");
        assertThat(lines.get(1)).contains("= 100,000 rows");
    }

    @Test
    void aNestedSubqueryInARecursiveTermMeetsOnlyTheRowsThatAreAskedFor() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n) AS (
                  SELECT 1 UNION ALL SELECT n + 1 FROM r
                  WHERE n < (SELECT max((SELECT max(10 / x) FROM asked i WHERE i.k = o.k)) FROM asked o WHERE k = n))
                SELECT max(n) FROM r""")).containsExactly("10");
    }

    @Test
    void soDoesASubqueryUnderUsingKey() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + 1 FROM r
                  WHERE n < (SELECT max(10 / x) FROM (VALUES (1, 1), (2, 1), (99, 0)) v (k, x) WHERE k = n))
                SELECT max(n) FROM r""")).containsExactly("3");
    }

    @Test
    void soDoesTheLastOfManySubqueries() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE links AS SELECT n AS k, CASE WHEN n = 50 THEN 0 ELSE 1 END AS x FROM generate_series(1, 50) g (n)");
        String link = "SELECT (SELECT max(i.k / x + 1) FROM links i WHERE i.k = o.k) AS k FROM (";
        assertThat(CLUSTER.query(0, link.repeat(12) + "SELECT 1 AS k" + ") o".repeat(12)))
                .containsExactly("13");
    }

    /** Every link raises k by one, so the last asks for the zero. */
    @Test
    void theLastOfManySubqueriesFailsOnARowThatIsAskedFor() {
        String link = "SELECT (SELECT max(i.k / x + 1) FROM asked i WHERE i.k = o.k) AS k FROM (";
        assertFails("22012", () -> CLUSTER.query(0, link.repeat(12) + "SELECT 99990 AS k" + ") o".repeat(12)));
    }

    /** This starts on the careful plan. The zero has the key that is asked for, but its guard is NULL. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            guarded WHERE k = n AND width > 0 AND 10 / x > 1
            guarded WHERE k = n AND 10 / width > 0 AND 10 / x > 1
            guarded a LEFT JOIN guarded b ON a.k = b.k AND a.width > b.k - 9 AND 10 / (a.x + b.x) > 1 WHERE a.k = n
            """)
    void aGuardThatIsNullStillGuardsUnderUsingKey(String rows) throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE IF NOT EXISTS guarded AS
                SELECT * FROM (VALUES (1, 1, 1), (1, NULL, 0), (2, 1, 1), (7, 0, 1)) v (k, width, x)""");
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + 1 FROM r WHERE EXISTS (SELECT 1 FROM %s))
                SELECT * FROM r""".formatted(rows))).containsExactlyInAnyOrder("1|0", "2|1", "3|2");
    }

    /** The row of a that asks for the zero is one that the left join pads. */
    @ParameterizedTest
    @ValueSource(strings = {"", "USING KEY (n, min(cost))"})
    void anErrorIsRaisedThoughItsValueCouldNeverBeNull(String key) {
        assertFails("22012", () -> CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) %s AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + (
                    SELECT sum(share)::int FROM (VALUES (1, 1), (1, 2)) a (k, id)
                    LEFT JOIN (VALUES (1), (7)) b (id) ON b.id = a.id
                    LEFT JOIN (SELECT id, coalesce(10 / x, 4) AS share FROM (VALUES (1, 5), (2, 0)) t (id, x)) c ON c.id = a.id
                    WHERE a.k = n)
                  FROM r WHERE n < 2)
                SELECT * FROM r""".formatted(key)));
    }

    @Test
    void aViewOfEdgesMayFailOnThoseThatAreNotReached() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + hours
                  FROM r JOIN (SELECT k, 10 / x AS hours FROM asked) legs ON k = n WHERE n < 4)
                SELECT max(cost) FROM r""")).containsExactly("30");
    }

    @Test
    void aTotalInARecursiveTermOverflowsOnlyIfItIsAskedFor() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n) AS (
                  SELECT 1 UNION ALL SELECT n + 1 FROM r
                  WHERE n < (SELECT sum(x::float8) FROM (VALUES (1, '2'), (9, '1e308'), (9, '1e308')) v (k, x) WHERE k = n))
                SELECT max(n) FROM r""")).containsExactly("2");
    }

    @Test
    void aSubqueryInARecursiveTermMayHoldARecursion() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE down (k) AS (SELECT 3 UNION ALL SELECT k - 1 FROM down WHERE k > 0),
                r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT max(10 / k) FROM down WHERE k = n))
                SELECT max(n) FROM r""")).containsExactly("3");
    }

    @Test
    void thatRecursionFailsOnARowThatIsAskedFor() {
        assertFails("22012", () -> CLUSTER.query(0, """
                WITH RECURSIVE down (k) AS (SELECT 3 UNION ALL SELECT k - 1 FROM down WHERE k > 0),
                r (n) AS (SELECT 2 UNION ALL SELECT n - 1 FROM r WHERE n < (SELECT max(10 / k) FROM down WHERE k = n))
                SELECT max(n) FROM r"""));
    }

    @Test
    void itMayHoldARecursionThatALimitEnds() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE down (k) AS (SELECT 3 UNION ALL SELECT k - 1 FROM down),
                r (n) AS (
                  SELECT 1 UNION ALL SELECT n + 1 FROM r
                  WHERE n < (SELECT max(10 / k) FROM (SELECT k FROM down LIMIT 4) few WHERE k = n))
                SELECT max(n) FROM r""")).containsExactly("3");
    }

    @Test
    void aConditionOnTheBestValueGuardsASubqueryAcrossAnOr() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + 1 FROM r
                  WHERE n < 3 AND (cost < 5 OR (SELECT max(10 / x) FROM (VALUES (1, 0)) v (k, x) WHERE k = n) > 1))
                SELECT max(n) FROM r""")).containsExactly("3");
    }

    @Test
    void aConditionAboveAFullJoinGuardsItsInputUnderUsingKey() throws SQLException {
        assertThat(lastStepWhile("EXISTS (SELECT 1 FROM %s WHERE a.k = n AND b.x > 1)"))
                .containsExactly("3");
    }

    @Test
    void soDoesTheFullJoinsOwnCondition() throws SQLException {
        assertThat(lastStepWhile("NOT EXISTS (SELECT 1 FROM %s AND b.x > 3 WHERE a.k = n AND coalesce(b.x, 7) > 1)"))
                .containsExactly("1");
    }

    /** @param condition with a place for a full join, in whose right input a row that matches nothing fails */
    private static List<String> lastStepWhile(String condition) throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE IF NOT EXISTS full_left AS SELECT * FROM (VALUES (1, 1), (2, 2), (7, 7)) v (id, k)""", """
                CREATE TABLE IF NOT EXISTS full_right AS SELECT * FROM (VALUES (1, 5), (2, 5), (9, 0)) v (id, x)""");
        String join = "full_left a FULL JOIN (SELECT * FROM full_right WHERE 10 / x > 1) b ON a.id = b.id";
        return CLUSTER.query(0, """
                WITH RECURSIVE r (n, cost) USING KEY (n, min(cost)) AS (
                  SELECT 1, 0 UNION SELECT n + 1, cost + 1 FROM r WHERE n < 3 AND %s)
                SELECT max(n) FROM r""".formatted(condition.formatted(join)));
    }

    @Test
    void aCorrelationThatCanFailOnTheSubquerysSideGuardsWhatLiesBeneathIt() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT sum((SELECT 10 / x FROM (VALUES ('1', 5), ('2', 0)) i (code, x) WHERE code::int = k ORDER BY 1 LIMIT 1))
                FROM (VALUES (1), (3)) o (k)""")).containsExactly("2");
    }

    @Test
    void soDoesOneThatCanFailOnBothSides() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT sum((
                  SELECT max((SELECT max(10 / x) FROM (VALUES (1, 5), (2, 0)) t (id, x) WHERE t.id = i.id))
                  FROM (VALUES ('1', 1), ('2', 2)) i (code, id) WHERE i.code::int = o.code::int))
                FROM (VALUES ('1'), ('3')) o (code)""")).containsExactly("2");
    }

    @Test
    void soDoesOneThatAcceptsTheNullsOfAFullJoin() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT sum((
                  SELECT max(share) FROM (VALUES (1, 1), (2, 2)) a (id, k)
                  FULL JOIN (SELECT id, 10 / x AS share FROM (VALUES (1, 5), (2, 0)) t (id, x)) b USING (id)
                  WHERE a.k IS NOT DISTINCT FROM o.k))
                FROM (VALUES (1), (3)) o (k)""")).containsExactly("2");
    }

    @Test
    void anOuterKeyThatFailsIsAnErrorThoughNoOtherRowAsksForAnything() {
        assertFails("22P02", () -> CLUSTER.query(0, """
                SELECT (SELECT max(10 / x) FROM (VALUES ('1', 5), ('2', 1), ('3', 0)) i (code, x) WHERE i.code::int = o.code::int AND x > 0)
                FROM (VALUES ('7'), ('n/a')) o (code)"""));
    }

    @Test
    void aRunningTotalOverACalendarMeetsOnlyItsDays() throws SQLException {
        String total = """
                SELECT (SELECT sum(amount::int) FROM (
                  VALUES (date '2024-01-01', '10'), (date '2024-01-02', '20'), (date '2024-06-01', 'n/a')) v (due, amount)
                  WHERE due <= d)
                FROM generate_series(timestamp '2024-01-01', '%s', '1 day') d""";
        assertThat(CLUSTER.query(0, total.formatted("2024-01-03"))).containsExactlyInAnyOrder("10", "30", "30");
        assertFails("22P02", () -> CLUSTER.query(0, total.formatted("2024-06-01")));
    }

    /** From a fuzzer. Its careful plan doubles at each inner join, and would fill the heap. */
    @Test
    void aCarefulPlanThatGrowsTooLargeIsGivenUp() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE couples AS SELECT * FROM (VALUES (1, 1), (1, 2), (2, NULL), (3, 0), (90, 9)) v (a, b)");
        assertThat(CLUSTER.query(0, """
                EXPLAIN SELECT o.a, count(o.b) FROM (
                  WITH few AS (
                    SELECT DISTINCT f.b AS a, p.a AS b FROM (
                      SELECT DISTINCT ON (1) 2 AS a, (y.a = y.b)::int AS b FROM couples x LEFT JOIN couples y ON x.b = y.a
                      ORDER BY 1, 2 LIMIT 1 OFFSET 1) f
                    FULL JOIN couples p ON f.b = p.a WHERE p.a = NULL::int ORDER BY 1, 2 LIMIT 2)
                  SELECT x.a, y.b FROM few x JOIN few y ON x.b = y.a) o
                WHERE (SELECT CASE WHEN count(DISTINCT i.a + o.a)::int IS NULL THEN 7 ELSE 8 END FROM couples i
                  WHERE i.a = o.b AND i.b + 0 * (1 / (i.b - 9)) <> i.a) IS NULL
                GROUP BY ROLLUP (o.a) HAVING NOT EXISTS (
                  SELECT s.b, count(s.a) FILTER (WHERE s.a = o.a AND s.b IS NOT NULL)::int
                  FROM (SELECT (o.a <= o.a)::int AS a, i.b FROM couples i WHERE i.a = o.a AND NOT i.a = o.a) s
                  CROSS JOIN couples t CROSS JOIN LATERAL (SELECT s.b AS a, o.a AS b) l
                  WHERE t.a = o.a AND EXISTS (
                    SELECT DISTINCT ON (1) greatest(y.a, y.b), x.a FROM couples x JOIN couples y ON x.b = y.b
                    WHERE x.b + 0 * (1 / (x.b - 9)) >= y.b ORDER BY 1, 2 LIMIT 2)
                  GROUP BY s.b, t.a + 0 HAVING length(string_agg((t.a + greatest(l.b, t.a))::text, ',')) < s.b)""")).isNotEmpty();
    }

    @Test
    void aColumnThatNothingReadsDoesNotFailWhereAWindowIsReadTwice() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), count(*) FROM (
                  SELECT *, row_number() OVER (PARTITION BY k % 2 ORDER BY k) AS n
                  FROM (SELECT k, 10 / x AS share FROM (VALUES (1, 5), (2, 0), (3, 1)) t (k, x)) v) numbered
                WHERE n = 1""")).containsExactly("2|2");
    }

    @Test
    void norDoesOneThatComesToSuchAWindowThroughAJoin() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT count(DISTINCT k), count(*) FROM (
                  SELECT *, row_number() OVER (PARTITION BY k % 2 ORDER BY k) AS n
                  FROM (SELECT k, 10 / x AS share FROM (VALUES (1, 5), (2, 0), (3, 1)) t (k, x)) v
                  LEFT JOIN (VALUES (1), (2)) w (k) USING (k)) numbered
                WHERE n = 1""")).containsExactly("2|2");
    }

    /** Depot 2 is first reached by a way so long that going on from it overflows. */
    @Test
    void aWindowOverAComputedColumnLetsUsingKeyExcuseAValueThatIsNotTheBest() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE timed_legs (src INT, dst INT, hours INT)");
        CLUSTER.execute(
                0, "INSERT INTO timed_legs VALUES (1, 2, 35000000), (1, 3, 1), (3, 5, 1), (5, 2, 1), (2, 4, 1000000)");
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE l AS (
                  SELECT *, row_number() OVER (PARTITION BY src, dst ORDER BY hours) AS n
                  FROM (SELECT src, dst, hours, hours * 60 AS minutes FROM timed_legs) t),
                best (depot, minutes) USING KEY (depot, min(minutes)) AS (
                  SELECT 1, 0 UNION SELECT l.dst, b.minutes + l.minutes FROM best b JOIN l ON l.src = b.depot AND l.n = 1)
                SELECT * FROM best""")).containsExactlyInAnyOrder("1|0", "2|180", "3|60", "4|60000180", "5|120");
    }

    @Test
    void aWindowOverAComputedColumnOfARecursionAsksOnlyForItsOwnTotals() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE vast_totals (k INT, v FLOAT8)");
        CLUSTER.execute(0, "INSERT INTO vast_totals VALUES (1, 1), (2, 2), (9, 1e308), (9, 1e308)");
        assertThat(CLUSTER.query(0, """
                WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2),
                l AS (SELECT n, lag(n * 2, 1, 0) OVER (ORDER BY n) AS p FROM r)
                SELECT a.n, a.p, (SELECT sum(v) FROM vast_totals WHERE k = a.n)::int
                FROM l a JOIN l b USING (n)""")).containsExactlyInAnyOrder("1|0|1", "2|2|2");
    }

    @Test
    void aLateralWindowThatAlsoGivesAnOuterColumnMeetsOnlyTheRowsThatAreAskedFor() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE ranking (a INT NOT NULL, b INT NOT NULL)");
        CLUSTER.execute(0, "INSERT INTO ranking VALUES (0, 0), (1, 2)");
        CLUSTER.execute(0, "CREATE TABLE ranked (a INT, b INT)");
        CLUSTER.execute(0, "INSERT INTO ranked VALUES (0, 2), (1, 1), (90, 9)");
        assertThat(CLUSTER.query(0, """
                SELECT coalesce((SELECT count(*) FROM ranked x WHERE x.a = l.r HAVING min(x.a) > o.b), 0)
                FROM ranking o LEFT JOIN LATERAL (
                  SELECT o.a, dense_rank() OVER (ORDER BY 1 / (i.b - 9)) AS r FROM ranked i WHERE i.a = o.a) l ON true""")).containsExactlyInAnyOrder("1", "0");
    }

    @Test
    void caseGuardsASubqueryBeneathALimitThatIsReadTwice() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH few AS (
                  SELECT k, CASE WHEN k <> 2 THEN (
                    SELECT max(10 / x) FROM (VALUES (1, 5), (2, 0), (3, 1)) i (k, x) WHERE i.k = o.k) END AS share
                  FROM (VALUES (1), (2), (3)) o (k) ORDER BY k LIMIT 10)
                SELECT * FROM few WHERE share = (SELECT max(share) FROM few)""")).containsExactly("3|10");
    }

    /** Nearly all rows tie. One copy reads a value that could fail, and the other does not. Only a window above a LIMIT works out the unread one. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            10 / (k - 9); SELECT * FROM v ORDER BY g LIMIT 50
            10 / (k - 9); SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g) AS n FROM v) numbered WHERE n <= 25
            10 / k; SELECT DISTINCT ON (g) * FROM (SELECT * FROM v LIMIT 50) few
            10 / (k - 9); SELECT g, h, (SELECT max(k / x) FROM asked WHERE k = v.w) AS w FROM v ORDER BY g LIMIT 50
            """)
    void copiesThatReadDifferentColumnsTakeTheSameRows(String unread, String rows) throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH v AS (
                  SELECT k %% 2 AS g, (k * 7 %% 1000)::text::int AS w, (k * 13 %% 997)::text::int AS h, %s AS unread
                  FROM asking WHERE k < 5000),
                chosen AS (%s)
                SELECT h FROM chosen WHERE w IS NULL OR w >= 0 EXCEPT ALL SELECT h FROM chosen""".formatted(unread, rows))).isEmpty();
    }

    @Test
    void aLeftJoinThatIsCorrelatedOnItsPaddedSideMeetsOnlyTheRowsThatAreAskedFor() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH loads (kg) AS (VALUES (150), (300)), caps (lane, cap) AS (VALUES (1, '200'), (2, '400'), (9, 'n/a'))
                SELECT lane, (SELECT count(*) FROM loads LEFT JOIN caps ON kg <= cap::int WHERE caps.lane = o.lane)
                FROM (VALUES (1), (2)) o (lane)""")).containsExactlyInAnyOrder("1|1", "2|2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT (SELECT max(10 / x) FROM i WHERE i.k = o.k) AS share FROM o) v",
                "o LEFT JOIN LATERAL (SELECT 10 / x AS share FROM i WHERE i.k = o.k) v ON true",
                "o CROSS JOIN LATERAL (SELECT 10 / x AS share FROM i WHERE i.k = o.k ORDER BY 1 LIMIT 1) v",
                "o CROSS JOIN LATERAL (SELECT max(10 / x) AS share FROM i WHERE i.k <= o.k) v"
            })
    void aSubqueryWhoseValueIsJoinedIsSparedThoughItsOuterKeyCouldFail(String rows) throws SQLException {
        assertThat(joinedShares(rows + " JOIN (VALUES (3), (4)) z (n) ON n = share + 1"))
                .containsExactly("2");
    }

    @Test
    void soIsOneWithAnInequalityAndALimitThatIsJoinedToAKeyThatCouldFail() throws SQLException {
        assertThat(joinedShares("""
                o CROSS JOIN LATERAL (SELECT 10 / x AS share FROM i WHERE i.k <= o.k ORDER BY 1 LIMIT 1) v
                JOIN (VALUES ('2'), ('4')) z (code) ON code::int = share""")).containsExactly("2");
    }

    @Test
    void soIsALateralOneThatIsJoinedInsideAnotherSubquery() throws SQLException {
        assertThat(joinedShares("""
                (VALUES (3), (4)) z (share) WHERE EXISTS (
                  SELECT 1 FROM o CROSS JOIN LATERAL (SELECT 10 / x AS part FROM i WHERE i.k = o.k ORDER BY 1 LIMIT 1) v
                  JOIN (VALUES (3), (4)) y (m) ON m = part + 1 WHERE m = share)""")).containsExactly("3");
    }

    /** With its LIMIT, this starts on the careful plan. A join that has a key prints no SUCCEEDS of an equality. */
    @Test
    void aJoinOnAKeyThatCouldFailIsStillHashedBesideASubqueryWithALimit() throws SQLException {
        assertThat(CLUSTER.query(0, """
                EXPLAIN SELECT o.k
                FROM (SELECT k FROM asked WHERE x::text::int > (SELECT x FROM asked ORDER BY k LIMIT 1)) i
                JOIN asking o ON o.note::int = i.k"""))
                .anyMatch(line -> line.contains("Semi join"))
                .noneMatch(line -> line.contains("Semi join on (case(succeeds("));
    }

    private static List<String> joinedShares(String from) throws SQLException {
        return CLUSTER.query(0, """
                WITH o AS (SELECT code::int AS k FROM (VALUES ('1'), ('0')) t (code)), i (k, x) AS (VALUES (1, 5), (9, 0))
                SELECT share FROM\s""" + from);
    }

    @Test
    void aViewsSubqueryIsSparedInTheCopyThatAnInequalityReads() throws SQLException {
        assertThat(CLUSTER.query(0, """
                WITH o (k, g) AS (VALUES (1, 1), (2, 1), (3, 2)), i (k, x, g) AS (VALUES (1, 1, 1), (2, 1, 2), (3, 0, 3))
                SELECT k FROM (
                  SELECT * FROM o WHERE g = 1 AND (SELECT count(*) FROM i WHERE i.k = o.k AND 10 / x > 0) > 0) v
                WHERE (SELECT count(*) FROM i WHERE i.k = v.k AND i.g <> v.g AND 10 / x > 0) > 0""")).containsExactly("2");
    }

    @Test
    void aViewThatIsWrittenFirstInAJoinFailsOnlyOnRowsThatMatch() throws SQLException {
        assertThat(CLUSTER.query(0, """
                SELECT sum(share) FROM (SELECT k, 10 / x AS share FROM (VALUES (1, 5), (2, 0)) t (k, x)) v
                JOIN (VALUES (1), (3)) o (k) USING (k)""")).containsExactly("2");
    }
}
