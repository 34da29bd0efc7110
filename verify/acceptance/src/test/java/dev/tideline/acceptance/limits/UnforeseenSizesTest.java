package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins that prove far larger than the place that they were given. The disks are small, so that none can fill a real one. */
@Timeout(value = 200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnforeseenSizesTest {
    private static final int ROWS = 100_000;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.create(5, "512m");
        cluster.local().withJavaOptions(_ -> List.of("-Dtideline.mostSpillBytes=" + (400 << 20)));
        cluster.restart();
        Tables.createNumbers(cluster, ROWS / 1000);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** No task's rows fit on these disks, so the first can come only if it leaves before its task has ended. */
    @Test
    void aProductWithALargeTableGivesItsFirstRows() throws SQLException {
        assertGivesFirstRows("", "5s");
    }

    @Test
    void soDoesOneWhoseValuesMustDiffer() throws SQLException {
        assertGivesFirstRows(" WHERE a.x + b.x <> c.x", "90s");
    }

    @Test
    @KnownIssue(name = "huge-product-gives-a-cursor-no-rows", failsWith = "rows that came")
    void soDoesOneWithAnyOtherCondition() throws SQLException {
        assertGivesFirstRows(" WHERE a.x + b.x > c.x", "5s");
    }

    private static void assertGivesFirstRows(String condition, String timeout) throws SQLException {
        List<String[]> rows = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(cluster.url(0))) {
            client.run("SET statement_timeout = '" + timeout + "'; BEGIN");
            try {
                client.run(
                        "DECLARE c CURSOR FOR SELECT a.x, b.x, c.x FROM numbers a, numbers b, small c" + condition
                                + "; FETCH 5 FROM c",
                        rows::add);
            } catch (SQLException error) {
                assertThat(error.getSQLState()).isIn("57014", "53200");
            }
        }
        assertThat(rows.size()).as("rows that came").isEqualTo(5);
    }

    /** The rows that are read are more than a query remembers, so it could not start over on the workers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "numbers a, numbers b, small c",
                "generate_series(1, 10000000000) a (x), generate_series(1, 10000000000) b (x)"
            })
    void aProductKeepsItsCursorsPace(String tables) throws Exception {
        AtomicInteger rows = new AtomicInteger();
        try (StreamingClient client = new StreamingClient(cluster.url(3))) {
            client.run("SET statement_timeout = '90s'; BEGIN");
            client.run("DECLARE c CURSOR FOR SELECT repeat('.', 400) || (a.x + b.x) FROM " + tables);
            client.run("FETCH 5 FROM c", _ -> rows.incrementAndGet());
            Thread.sleep(3000);
            client.run("FETCH 400000 FROM c", _ -> rows.incrementAndGet());
        }

        assertThat(rows).hasValue(400_005);
    }

    @Test
    void aProductThatKeepsPaceGivesEachPairOnce() throws SQLException {
        byte[] seen = new byte[11_000 * 1000];
        try (StreamingClient client = new StreamingClient(cluster.url(4))) {
            client.run("SET tideline.task_failure_rate = 0.2");
            client.run(
                    "SELECT a.x * 1000 + b.x FROM generate_series(0, 10999) a (x), small b",
                    row -> seen[Integer.parseInt(row[0])]++);
        }

        assertThat(IntStream.range(0, seen.length)
                        .filter(pair -> seen[pair] != 1)
                        .count())
                .isZero();
    }

    /** One task would make hundreds of billions of rows. */
    @ParameterizedTest
    @CsvSource({"5, 0, 0", "30000, 7, 0", "5, 0, 0.3"})
    void aLimitDoesNotWaitForTheWholeProduct(int count, int offset, double failureRate) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(cluster.url(2))) {
            client.run("SET statement_timeout = '60s'; SET tideline.task_failure_rate = " + failureRate);
            client.run(
                    "SELECT a.x, b.x, c.x FROM numbers a, numbers b, small c LIMIT %d OFFSET %d"
                            .formatted(count, offset),
                    row -> rows.add(String.join(" ", row)));
        }
        assertThat(new HashSet<>(rows).size()).isEqualTo(rows.size()).isEqualTo(count);
    }

    @Test
    void aBroadcastOfLongTextsMayProveLargeAfterRowsHaveLeft() throws SQLException {
        assertThat(joinAfterARowHasLeft("repeat(md5(x::text), 32)", "numbers"))
                .containsExactlyInAnyOrder("-1", String.valueOf(ROWS));
    }

    @Test
    void soMayOneOfTextsThatReplaceHasMultiplied() throws SQLException {
        assertThat(joinAfterARowHasLeft("replace('%s', '.', md5(x::text))".formatted(".".repeat(32)), "numbers"))
                .containsExactlyInAnyOrder("-1", String.valueOf(ROWS));
    }

    /** The table's files hold the note only once, so their size does not tell its length. */
    @Test
    void soMayOneOfTextsWhoseLengthIsNotForeseen() throws SQLException {
        cluster.execute(
                0, "CREATE TABLE notes AS SELECT x, repeat('.', 2048) AS note FROM numbers WHERE x < " + ROWS / 2);

        assertThat(joinAfterARowHasLeft("note || x::text", "notes"))
                .containsExactlyInAnyOrder("-1", String.valueOf(ROWS));
    }

    /** What the window has numbered is not kept, so the query must foresee the length before its first row. */
    @Test
    void soMayOneInAQueryThatCannotStartOver() throws SQLException {
        cluster.execute(
                0, "CREATE TABLE memos AS SELECT x, repeat('.', 2048) AS note FROM numbers WHERE x < " + ROWS / 2);

        assertThat(cluster.query(1, """
                SELECT -row_number() OVER () - x FROM small UNION ALL
                SELECT count(*) FROM numbers a
                JOIN (SELECT x, note || x::text AS t FROM memos WHERE x - x = 0 AND x * 0 = 0 AND x % 1 = 0) b
                    ON a.x / 2 = b.x AND b.t <> a.x::text""")).hasSize(1001).containsOnlyOnce(String.valueOf(ROWS));
    }

    /** The first branch's row leaves at once, and another run might give another. The texts are 100 MB. */
    private static List<String> joinAfterARowHasLeft(String text, String table) throws SQLException {
        return cluster.query(1, """
                SELECT -1::bigint UNION ALL
                SELECT x FROM (SELECT x FROM small LIMIT 1) one WHERE x < 0 UNION ALL
                SELECT count(*) FROM numbers a
                JOIN (SELECT x, %s AS t FROM %s WHERE x - x = 0 AND x * 0 = 0 AND x %% 1 = 0) b
                    ON a.x / 2 = b.x AND b.t <> a.x::text""".formatted(text, table));
    }
}
