package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Many queries over long texts at once, through one of the smallest nodes. */
@Tag("long")
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongTextCrowdTest {
    private static final int ROWS = 600_000;

    @Test
    void copiesOfASharedTextHaltNoNode() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m", 4)) {
            Tables.createNumbers(cluster, 200);
            cluster.execute(0, "CREATE TABLE document AS SELECT '" + "x".repeat(500_000) + "' AS body");
            for (String sql : HostileQueries.overASharedText()) {
                assertThat(atOnce(cluster, "6s", Collections.nCopies(8, sql)))
                        .as(sql)
                        .allMatch(outcome -> outcome.matches("\\d+ rows|57014 .*|53200 .*"));
                assertThat(cluster.local().nodes())
                        .as(sql)
                        .allMatch(node -> cluster.local().process(node).isPresent());
            }
        }
    }

    /** Each row is a message of megabytes, which the network thread takes in whether or not the other threads have paused. */
    @Test
    void textsOfMegabytesHaltNoNode() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m", 2)) {
            cluster.execute(0, """
                    CREATE TABLE big PARTITION BY HASH (x) PARTITIONS 16 AS
                    SELECT x, replace(repeat('a', 60000), 'a', md5(x::text) || md5(x::text)) AS t FROM generate_series(1, 24) g (x)""");
            for (String sql : List.of(
                    "SELECT count(*) FROM big a JOIN big b ON a.t = b.t",
                    "SELECT length(t) FROM (SELECT t || t || t || t || t AS t FROM big ORDER BY 1) q",
                    "SELECT count(DISTINCT greatest(t, initcap(t))) FROM big")) {
                assertThat(atOnce(cluster, "12s", Collections.nCopies(12, sql)))
                        .as(sql)
                        .allMatch(outcome -> outcome.matches("\\d+ rows|57014 .*|53200 .*"));
                assertThat(cluster.local().nodes())
                        .as(sql)
                        .allMatch(node -> cluster.local().process(node).isPresent());
            }
        }
    }

    /** Beneath a LIMIT with no order, every row passes through the gateway. */
    @Test
    void largeQueriesDoNotFailEachOther() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m", 2)) {
            cluster.execute(0, """
                    CREATE TABLE t PARTITION BY HASH (k) PARTITIONS 16 AS
                    SELECT k, repeat(md5(k::text), 8) AS s FROM generate_series(1, %d) g (k)""".formatted(ROWS));
            List<String> queries = Stream.of(
                            "SELECT s FROM @ a",
                            "SELECT DISTINCT s FROM @ a",
                            "SELECT s FROM @ a ORDER BY s",
                            "SELECT k, max(s) FROM @ a GROUP BY k",
                            "SELECT row_number() OVER (ORDER BY s) FROM @ a",
                            "SELECT s FROM @ a EXCEPT SELECT s || 'x' FROM @ b WHERE k % 2 = 0")
                    .flatMap(sql -> Stream.of("t", "(SELECT k, s FROM t LIMIT " + ROWS + ")")
                            .map(source -> sql.replace("@", source)))
                    .toList();
            assertThat(atOnce(cluster, "15min", queries)).containsOnly(ROWS + " rows");
        }
    }

    private static List<String> atOnce(TestCluster cluster, String timeout, List<String> queries) {
        return queries.stream()
                .map(sql -> CompletableFuture.supplyAsync(
                        () -> outcome(cluster, timeout, sql),
                        Thread.ofPlatform().daemon()::start))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static String outcome(TestCluster cluster, String timeout, String sql) {
        try (StreamingClient client = new StreamingClient(cluster.url(0))) {
            AtomicLong rows = new AtomicLong();
            client.run("SET statement_timeout = '" + timeout + "'");
            client.run(sql, _ -> rows.incrementAndGet());
            return rows + " rows";
        } catch (SQLException error) {
            return error.getSQLState() + " " + error.getMessage();
        }
    }
}
