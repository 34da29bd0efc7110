package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With no ANALYZE, plans go by what the data is like, and do no work twice. */
class EstimatesTest {
    private static final Pattern ESTIMATE = Pattern.compile("\\(about ([0-9,]+) rows?\\)");
    private static TestCluster cluster;

    /** Sales fill 1,000 days of a calendar of 60,000. Half are of one item, and an item's brand follows from its kind. */
    @BeforeAll
    static void start() throws SQLException, InterruptedException {
        cluster = TestCluster.start(5);
        cluster.execute(
                0, "CREATE TABLE days AS SELECT n AS day, n / 365 AS year FROM generate_series(0, 59999) n", """
                CREATE TABLE items AS SELECT n AS item, 'kind ' || n % 20 AS kind, 'brand ' || n % 20 AS brand,
                  CASE WHEN n % 200 = 7 THEN 'fragile, glass' ELSE 'plain' END || n AS note
                FROM generate_series(0, 9999) n""", """
                CREATE TABLE sales AS SELECT n AS sale, n / 3 AS basket, 36500 + n % 1000 AS day,
                  CASE WHEN n % 2 = 0 THEN 0 ELSE n / 2 % 10000 END AS item, n % 97 AS amount
                FROM generate_series(1, 400000) n""");
        // No query waits for a sample.
        String days = "SELECT sale FROM sales JOIN days USING (day) WHERE day < 36600 AND year < 100";
        String items = "SELECT sale FROM sales JOIN items USING (item) WHERE kind = 'kind 1' AND brand = 'brand 2'";
        for (int tries = 0; tries < 300 && Math.max(estimate(days), estimate(items)) > 3000; tries++) {
            Thread.sleep(100);
        }
        Thread.sleep(1000);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sale FROM sales JOIN days USING (day) WHERE year = 101",
                "SELECT sale FROM sales JOIN items USING (item) WHERE kind = 'kind 0'",
                "SELECT sale FROM sales JOIN items USING (item) WHERE kind = 'kind 3' AND brand = 'brand 3'",
                "SELECT sale, n FROM sales JOIN (SELECT item, count(*) AS n FROM sales GROUP BY item) t USING (item)",
                "SELECT sale FROM sales JOIN items USING (item) WHERE note LIKE '%glass%'",
                "SELECT item, year, count(*) FROM sales JOIN days USING (day) WHERE year = 101 GROUP BY 1, 2",
                "SELECT kind, brand, year, count(*) FROM sales JOIN items USING (item) JOIN days USING (day) GROUP BY 1, 2, 3"
            })
    void anEstimateIsWithinThreeTimesTheTruth(String sql) throws SQLException {
        double actual = Long.parseLong(
                cluster.query(1, "SELECT count(*) FROM (" + sql + ") q").getFirst());
        assertThat(estimate(sql) / actual).isBetween(1 / 3.0, 3.0);
    }

    @Test
    void explainAnalyzeShowsTheEstimateBesideTheTruth() throws SQLException {
        assertThat(cluster.query(1, "EXPLAIN (ANALYZE, FORMAT JSON) SELECT count(*) FROM sales JOIN days USING (day)")
                        .getFirst())
                .containsPattern("\"estimated_rows\": \\d{6}, \"actual\": \\{\"rows\": 400000,");
    }

    @Test
    void aQueryThatIsReadTwiceRunsOnce() throws SQLException {
        String sql = """
                WITH totals AS (SELECT item, day, sum(amount) AS total, count(*) AS n FROM sales GROUP BY item, day)
                SELECT count(*), sum(n) FROM totals WHERE total > (SELECT avg(total) FROM totals)""";
        assertThat(scansOfSales(sql)).isEqualTo(1);
        cluster.execute(
                2, "CREATE TABLE totals AS SELECT sum(amount) AS total, count(*) AS n FROM sales GROUP BY item, day");
        assertThat(cluster.query(1, sql)).isEqualTo(cluster.query(1, sql.substring(sql.indexOf("SELECT count(*)"))));
    }

    @Test
    void aRollupStartsFromItsFinestGroups() throws SQLException {
        String from = " FROM sales JOIN items USING (item)";
        String sql = "SELECT kind, brand, avg(amount), count(*)" + from + " GROUP BY ROLLUP (kind, brand)";
        assertThat(scansOfSales(sql + " ORDER BY 3")).isEqualTo(1);
        assertThat(cluster.query(1, sql + " ORDER BY 3"))
                .containsExactlyInAnyOrderElementsOf(cluster.query(
                        1,
                        "SELECT kind, brand, avg(amount), count(*)" + from + " GROUP BY 1, 2 UNION ALL"
                                + " SELECT kind, NULL, avg(amount), count(*)" + from + " GROUP BY 1 UNION ALL"
                                + " SELECT NULL, NULL, avg(amount), count(*)" + from));
    }

    @Test
    void aFewRowsPassTheirKeysToALargeSubquery() throws SQLException {
        String sql = """
                SELECT count(*) FROM sales a JOIN items USING (item) WHERE note LIKE '%glass%'
                AND NOT EXISTS (SELECT 1 FROM sales b WHERE b.basket = a.basket AND b.amount > a.amount)""";
        assertThat(stages(sql)).noneMatch(line -> line.contains("shuffles"));
        assertThat(cluster.query(1, sql)).isEqualTo(cluster.query(1, """
                SELECT count(*) FROM (SELECT *, max(amount) OVER (PARTITION BY basket) AS most FROM sales) a
                JOIN items USING (item) WHERE note LIKE '%glass%' AND amount = most"""));
    }

    @Test
    void aSmallTablesTextIsWorkedOnBeforeItIsJoined() throws SQLException {
        String sql = "SELECT max(upper(note) || sale) FROM sales JOIN items USING (item)";
        assertThat(stages(sql).stream().dropWhile(line -> !line.contains("segments of items")))
                .anyMatch(line -> line.contains("upper(note)"));
        assertThat(cluster.query(1, sql)).isEqualTo(cluster.query(1, sql.replace("note) || sale", "note || sale)")));
    }

    @Test
    void aLookupTableFiltersItsOwnTableFirstAmongTwelve() throws SQLException {
        String sql = "SELECT count(*) FROM sales a JOIN sales b USING (day) JOIN items i ON i.item = a.item"
                + " JOIN items j ON j.item = b.item%s WHERE i.note = 'plain1' AND j.note = 'plain501'";
        String twelve = sql.formatted(IntStream.range(0, 8)
                .mapToObj(" JOIN items x%1$d ON x%1$d.item = a.amount"::formatted)
                .collect(Collectors.joining()));
        assertThat(stages(twelve)).noneMatch(line -> line.contains("shuffles"));
        assertThat(estimate(twelve.replace("count(*)", "1"))).isLessThan(10_000);
        assertThat(cluster.query(1, twelve))
                .isEqualTo(cluster.query(1, sql.formatted("")))
                .containsExactly("400");
    }

    @Test
    void noLookupTableDrawsAJoinOfThreeLargeOnesToTheGateway() throws SQLException {
        String sql = """
                SELECT count(*) FROM sales a%s JOIN items i ON i.item = a.item
                WHERE a.amount < 7 AND %s.day < 36570 AND %s.basket %% 13 = 0 AND kind <> 'kind 3'""";
        String thrice = sql.formatted(" JOIN sales b USING (sale) JOIN sales c USING (sale)", "b", "c");
        assertThat(stages(thrice)).anyMatch(line -> line.contains("partial states to the gateway"));
        assertThat(cluster.query(1, thrice)).isEqualTo(cluster.query(1, sql.formatted("", "a", "a")));
    }

    @Test
    void aRollupsCoarseSetsShareSubtotalsThoughItsFinestHasNone() throws SQLException {
        String rollup =
                "SELECT day, amount, sale, sum(item) AS total FROM sales GROUP BY ROLLUP (amount % 5, day, amount, sale)";
        String sql = "SELECT count(*), sum(total), count(sale), count(day) FROM (" + rollup + ") q";
        assertThat(stages(sql)).anyMatch(line -> line.contains("sum(sum(item))"));
        assertThat(cluster.query(1, sql)).isEqualTo(cluster.query(1, sql.replace("sum(item)", "sum(item::float8)")));
    }

    @Test
    void aScalarSubqueryFiltersItsOwnTableThoughItFollowsAnIn() throws SQLException {
        String sql =
                "SELECT count(*) FROM sales JOIN days USING (day) WHERE item IN (SELECT item FROM items) AND year = ";
        String scalar = sql + "(SELECT max(amount) + 5 FROM sales)";
        assertThat(stages(scalar).stream().dropWhile(line -> !line.contains("segments of days")))
                .anyMatch(line -> line.contains("join on year"));
        assertThat(cluster.query(1, scalar)).isEqualTo(cluster.query(1, sql + "101"));
    }

    /** Each query is followed by one that has the same rows and does not suit the rule. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            Aggregate sum(amount); SELECT sum(amount / 8.0) FROM sales; SELECT sum(amount / (8.0 + 0 * day)) FROM sales
            count(amount); SELECT basket, avg(amount) FROM sales GROUP BY 1 ORDER BY max(day), 1 LIMIT 9; \
              SELECT basket, avg(amount) FROM sales GROUP BY 1 ORDER BY max(day), 1, 2 LIMIT 9
            sum(sum(amount)); SELECT note, kind, year, sum(amount) FROM sales JOIN items ON items.item = amount JOIN days ON days.day = amount GROUP BY 1, 2, 3 ORDER BY 4, 1, 3 LIMIT 9; \
              SELECT note, kind, year, sum(amount + 0 * year * items.item)::bigint FROM sales JOIN items ON items.item = amount JOIN days ON days.day = amount GROUP BY 1, 2, 3 ORDER BY 4, 1, 3 LIMIT 9
            try(; SELECT count(*) FROM sales JOIN days USING (day) WHERE 1000 / year = 10; \
              SELECT count(*) FROM sales JOIN days USING (day) WHERE year = 100
            sum(sum(amount)); SELECT count(DISTINCT item), avg(amount) FROM sales WHERE day = 36501; \
              SELECT count(DISTINCT item) FILTER (WHERE day = 36501), avg(amount) FILTER (WHERE day = 36501) FROM sales
            """)
    void aRuleAppliesAndKeepsTheAnswer(String step, String sql, String plain) throws SQLException {
        assertThat(stages(sql)).anyMatch(line -> line.contains(step));
        assertThat(stages(plain)).noneMatch(line -> line.contains(step));
        assertThat(cluster.query(1, sql)).isEqualTo(cluster.query(1, plain));
    }

    private static long scansOfSales(String sql) throws SQLException {
        return stages(sql).stream().filter(line -> line.contains("Scan sales")).count();
    }

    private static long estimate(String sql) throws SQLException {
        Matcher rows = ESTIMATE.matcher(stages(sql).get(1));
        assertThat(rows.find()).isTrue();
        return Long.parseLong(rows.group(1).replace(",", ""));
    }

    private static List<String> stages(String sql) throws SQLException {
        return cluster.query(1, "EXPLAIN " + sql).stream()
                .dropWhile(line -> !line.startsWith("Stage 1 "))
                .toList();
    }
}
