package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Five nodes of 512 MB, and 13.4 GB of state: five times all their memory, and thirty times their queries' budgets. */
@Tag("long")
class SizeAndSkewTest {
    private static final long STORED = 21_000_000;
    private static final int COPIES = 10;
    private static final long ROWS = COPIES * STORED;
    private static final int PAYLOAD = 7;
    private static final String PAYLOAD_SUM = list(PAYLOAD, " + ", n -> "c" + n);
    /** Each column takes every value below 1,000 equally often. */
    private static final String ALL_ROWS = ROWS + "|" + PAYLOAD * ROWS / 1000 * 499_500;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5, "512m");
        Tables.createNumbers(cluster, (int) (STORED / 1000));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aGroupingFinishes() throws SQLException {
        String maxima = list(PAYLOAD, " + ", n -> "max(c%d)".formatted(n));
        assertThat(over(COPIES, "SELECT count(*), sum(s) FROM (SELECT %s AS s FROM t GROUP BY k) g".formatted(maxima)))
                .containsExactly(ALL_ROWS);
    }

    @Test
    void aDistinctSetFinishes() throws SQLException {
        assertThat(over(COPIES, "SELECT count(*), sum(%s) FROM (SELECT DISTINCT * FROM t) d".formatted(PAYLOAD_SUM)))
                .containsExactly(ALL_ROWS);
    }

    @Test
    void aJoinFinishes() throws SQLException {
        String both = list(PAYLOAD, " + ", n -> "a.c%d + b.c%1$d".formatted(n));
        assertThat(over(COPIES / 2, "SELECT 2 * count(*), sum(%s) FROM t a JOIN t b ON a.k = b.k".formatted(both)))
                .containsExactly(ALL_ROWS);
    }

    @Test
    void aSortFinishes() throws SQLException {
        String payload = list(PAYLOAD, "|", n -> "" + (999 + n) % 1000);
        assertThat(over(COPIES, "SELECT * FROM t ORDER BY c0, k OFFSET " + (ROWS - 2)))
                .containsExactly((ROWS - 1001) + "|" + payload, (ROWS - 1) + "|" + payload);
    }

    /** Even numbers have the key zero, and odd ones their own. */
    @Test
    void oneKeyMayHoldHalfTheRows() throws SQLException {
        String skewed = "WITH s AS (SELECT x, x % 2 * x AS hot FROM numbers) ";
        String expected = STORED + "|" + (STORED * (STORED - 1) / 2 + STORED * STORED / 4);
        for (String join : List.of(
                "s JOIN numbers n ON n.x = hot",
                "numbers n JOIN s ON n.x = hot",
                "s LEFT JOIN numbers n ON n.x = hot")) {
            assertThat(cluster.query(0, skewed + "SELECT count(*), sum(s.x + n.x) FROM " + join))
                    .as(join)
                    .containsExactly(expected);
        }
        assertThat(cluster.query(
                        0,
                        skewed + "SELECT count(*), max(n) FROM (SELECT count(DISTINCT x) AS n FROM s GROUP BY hot) g"))
                .containsExactly((STORED / 2 + 1) + "|" + STORED / 2);
    }

    /** Every row is scanned and added, rather than multiplied out. */
    @Test
    void sumsAndCountsPassTwoToTheThirtyFirstRows() throws SQLException {
        int scans = 105;
        long rows = scans * STORED;
        assertThat(rows).isGreaterThan(1L << 31);
        String many = "WITH t AS (%s) ".formatted(list(scans, " UNION ALL ", _ -> "SELECT x FROM numbers"));
        assertThat(cluster.query(0, many + "SELECT count(*), count(nullif(x, 0)), sum(x), sum(x::integer) FROM t"))
                .containsExactly("%d|%d|%3$d|%3$d".formatted(rows, rows - scans, rows * (STORED - 1) / 2));
        assertThat(cluster.query(0, many + "SELECT x / %d, count(*) FROM t GROUP BY 1".formatted(STORED)))
                .containsExactly("0|" + rows);
        long largest = Long.MAX_VALUE / rows;
        assertThat(cluster.query(0, many + "SELECT sum(x * 0 + %d)::bigint FROM t".formatted(largest)))
                .containsExactly("" + largest * rows);
        assertFails(
                "22003", () -> cluster.query(0, many + "SELECT sum(x * 0 + %d)::bigint FROM t".formatted(largest + 1)));
    }

    /** Table t has a different k in each row, and eight columns of eight bytes. */
    private static List<String> over(int copies, String query) throws SQLException {
        return cluster.query(
                0,
                "WITH t AS (SELECT k, %s FROM (%s) u) %s"
                        .formatted(
                                list(PAYLOAD, ", ", n -> "(k + %d) %% 1000 AS c%1$d".formatted(n)),
                                list(
                                        copies,
                                        " UNION ALL ",
                                        n -> "SELECT x + %d AS k FROM numbers".formatted(n * STORED)),
                                query));
    }
}
