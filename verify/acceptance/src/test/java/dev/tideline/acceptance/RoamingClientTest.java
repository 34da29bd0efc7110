package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.run.Slowdown;
import dev.tideline.cli.client.RoamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Our own client, given several nodes, leaves one that is slow or lost. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RoamingClientTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);
    private static final List<String> URLS = List.of(CLUSTER.url(4), CLUSTER.url(3), CLUSTER.url(2));

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void itObeysTheOptionsAndTheUserInItsUrl() throws SQLException {
        String readOnly = CLUSTER.url(0) + "?options=-c%20default_transaction_read_only%3Don";
        try (RoamingClient client = new RoamingClient(List.of(readOnly))) {
            assertFails("25006", () -> ask(client, "CREATE TABLE never (x INTEGER)"));
        }
        assertFails("28P01", () -> new RoamingClient(List.of(CLUSTER.url(0) + "?user=nobody&password=x")).close());
    }

    @Test
    void itLeavesASlowNodeAndTakesItsSettingsAlong() throws SQLException {
        try (RoamingClient client = new RoamingClient(URLS);
                var _ = new Slowdown(() -> CLUSTER.local().process(4).stream().toList())) {
            ask(client, "SET tideline.hedging = off; SELECT 1; SET tideline.barriers = 'all'");
            assertFails("22012", () -> ask(client, "SET tideline.hedging = on; SELECT 1 / 0"));
            while (client.url().equals(CLUSTER.url(4))) {
                ask(
                        client,
                        "WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 2000) SELECT max(x) FROM n");
            }
            assertThat(ask(client, "SHOW tideline.hedging; SHOW tideline.barriers"))
                    .containsExactly("off", "all");
        }
    }

    @Test
    void itLeavesALostNodeUnlessTheSessionHoldsMoreThanSettings() throws SQLException {
        try (RoamingClient free = new RoamingClient(URLS);
                RoamingClient loading = new RoamingClient(URLS);
                RoamingClient fetching = new RoamingClient(URLS)) {
            ask(loading, "SET tideline.load_id = 'once'");
            ask(fetching, "BEGIN; DECLARE one CURSOR FOR SELECT 1");
            CLUSTER.kill(4);
            assertThat(ask(free, "SELECT 1")).containsExactly("1");
            for (RoamingClient client : List.of(loading, fetching)) {
                assertFails("08006", () -> ask(client, "SELECT 1"));
            }
            assertThat(ask(free, "SELECT 2")).containsExactly("2");
            assertFails("08006", () -> ask(loading, "SELECT 2"));
            assertFails("08006", () -> ask(fetching, "FETCH one"));
        } finally {
            CLUSTER.restart();
        }
    }

    @Test
    void aWriteGoesElsewhereIfTheNodeWasLostWhileTheClientWasIdle() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE afterwards (k INTEGER)");
        try (RoamingClient unused = new RoamingClient(URLS);
                RoamingClient usedOnce = new RoamingClient(URLS)) {
            ask(usedOnce, "SHOW tideline.hedging");
            CLUSTER.kill(4);
            Thread.sleep(500);
            ask(unused, "INSERT INTO afterwards VALUES (1)");
            ask(usedOnce, "INSERT INTO afterwards VALUES (2)");
        } finally {
            CLUSTER.restart();
        }
        assertThat(CLUSTER.query(0, "SELECT k FROM afterwards ORDER BY 1")).containsExactly("1", "2");
    }

    @Test
    void itStaysIfItsUrlGaveItALoadId() throws SQLException {
        List<String> urls = URLS.stream()
                .map(url -> url + "?options=--tideline.load-id%3Donce")
                .toList();
        try (RoamingClient client = new RoamingClient(urls)) {
            CLUSTER.kill(4);
            assertFails("08006", () -> ask(client, "SELECT 1"));
            assertFails("08006", () -> ask(client, "SELECT 2"));
        } finally {
            CLUSTER.restart();
        }
    }

    @Test
    void itStaysThoughTheLineThatSetItsLoadIdGotNoReply() throws Exception {
        String endless = "SELECT count(*) FROM generate_series(1, 1000000) a (i), generate_series(1, 1000000) b (j)"
                + " WHERE i + j <> i - j";
        try (RoamingClient client = new RoamingClient(URLS)) {
            var lost = CompletableFuture.runAsync(() ->
                    assertFails("08006", () -> ask(client, "/* once */ SET tideline.load_id = 'once'; " + endless)));
            String running = "SELECT 1 FROM system.queries WHERE text LIKE 'SELECT count(*) FROM generate%'";
            while (!lost.isDone() && CLUSTER.query(4, running).isEmpty()) {
                Thread.sleep(20);
            }
            CLUSTER.kill(4);
            lost.join();
            assertFails("08006", () -> ask(client, "SELECT 2"));
        } finally {
            CLUSTER.restart();
        }
    }

    @Test
    void neitherItNorStatusWaitsForEverOnAFrozenNode() throws Exception {
        List<String> urls = List.of(CLUSTER.url(0), CLUSTER.url(1));
        try (RoamingClient early = new RoamingClient(urls);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            CLUSTER.pause(0);
            try {
                var status = threads.submit(() ->
                        Finished.tideline("status", "--dir", CLUSTER.directory().toString()));
                var stayed = threads.submit(() -> {
                    assertThat(ask(early, "SELECT 1")).containsExactly("1");
                    return ask(early, "SELECT 2");
                });
                var came = threads.submit(() -> {
                    try (RoamingClient late = new RoamingClient(urls)) {
                        return ask(late, "SELECT 3");
                    }
                });
                assertThat(came.get(2, TimeUnit.MINUTES)).containsExactly("3");
                assertThat(stayed.get(1, TimeUnit.MINUTES)).containsExactly("2");
                assertThat(status.get(1, TimeUnit.MINUTES).output()).contains("node 0 ", "DEGRADED");
            } finally {
                CLUSTER.resume(0);
            }
        }
    }

    private static List<String> ask(RoamingClient client, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        client.run(sql, row -> values.add(row[0]));
        return values;
    }
}
