package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a query costs the cluster when its client stops reading, or stops wanting it. The promise is one of time. */
@Tag("long")
class LettingGoTest {
    private static final long ROWS = 20_000_000;
    private static final Duration RUN_FOR = Duration.ofSeconds(2);
    private static final Duration ABOUT_A_SECOND = Duration.ofMillis(1500);
    private static final String MANY = "(%s)"
            .formatted(Tables.list(40, " UNION ALL ", n -> "SELECT x + %d AS x FROM numbers".formatted(n * ROWS)));

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5);
        Tables.createNumbers(cluster, (int) (ROWS / 1000));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    static Stream<String> heavyQueries() {
        return Stream.of(
                "SELECT max(a.x # b.x # c.x) FROM numbers a, small b, small c",
                "SELECT count(*) FROM " + MANY + " m WHERE md5(x::text) = ''",
                "SELECT max(n) FROM (SELECT count(*) AS n FROM " + MANY + " m GROUP BY x) g",
                "SELECT x FROM " + MANY + " m ORDER BY x % 1000",
                "SELECT x FROM " + MANY + " m");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("heavyQueries")
    void cancelTimeoutAndDisconnectFreeEveryNode(String sql) throws Exception {
        try (StreamingClient client = new StreamingClient(cluster.url(1))) {
            CompletableFuture<String> error = startFailing("57014", client, sql);
            client.cancel();
            assertFreed("cancel");
            assertThat(error.get()).contains("user request");

            client.run("SET statement_timeout = " + RUN_FOR.toMillis());
            error = startFailing("57014", client, sql);
            assertFreed("timeout");
            assertThat(error.get()).contains("timeout");

            client.run("RESET statement_timeout");
            error = startFailing("08006", client, sql);
            client.close();
            assertFreed("disconnect");
            error.get();
        }
    }

    /** The result is several times a node's budget, so it can only be that the work is held back. */
    @Test
    void aSlowClientSlowsOnlyItself() throws Exception {
        CompletableFuture<Void> stalled = new CompletableFuture<>();
        CompletableFuture<Void> resume = new CompletableFuture<>();
        AtomicLong sum = new AtomicLong();
        try (StreamingClient slow = new StreamingClient(cluster.url(1))) {
            CompletableFuture<Void> done = CompletableFuture.runAsync(() -> {
                try {
                    slow.run("SELECT x, x + 1, x + 2, x + 3 FROM numbers", row -> {
                        stalled.complete(null);
                        resume.join();
                        sum.addAndGet(Long.parseLong(row[0]));
                    });
                } catch (SQLException error) {
                    throw new IllegalStateException(error);
                }
            });
            stalled.get();
            Thread.sleep(RUN_FOR);
            assertIdle();
            assertThat(cluster.query(1, "SELECT count(DISTINCT x / 2) FROM numbers"))
                    .containsExactly("" + ROWS / 2);
            resume.complete(null);
            done.get();
        }
        assertThat(sum).hasValue(ROWS * (ROWS - 1) / 2);
    }

    private static CompletableFuture<String> startFailing(String state, StreamingClient client, String sql)
            throws InterruptedException {
        CompletableFuture<String> error =
                CompletableFuture.supplyAsync(() -> assertFails(state, () -> client.run(sql)));
        Thread.sleep(RUN_FOR);
        return error;
    }

    private static void assertFreed(String reason) throws Exception {
        Duration waited = Freed.await(cluster);
        System.out.printf("All memory was free %d ms after a %s%n", waited.toMillis(), reason);
        assertThat(waited).as(reason).isLessThan(ABOUT_A_SECOND);
        Thread.sleep(Duration.ofSeconds(1).minus(waited).plusMillis(500));
        assertIdle();
    }

    /** Five busy nodes would use five seconds, and the two readings take a little. */
    private static void assertIdle() throws Exception {
        String reading = "SELECT compute_ms FROM system.activity ORDER BY node";
        List<String> before = cluster.query(0, reading);
        Thread.sleep(Duration.ofSeconds(1));
        List<String> after = cluster.query(0, reading);
        for (int node = 0; node < before.size(); node++) {
            assertThat(Long.parseLong(after.get(node)) - Long.parseLong(before.get(node)))
                    .as("milliseconds of work on node %d", node)
                    .isLessThan(100);
        }
    }
}
