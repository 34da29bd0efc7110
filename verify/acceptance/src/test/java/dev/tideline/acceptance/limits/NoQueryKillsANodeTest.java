package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Greedy queries on the smallest nodes there are. Each gets its answer or 53200, and every process lives on. */
class NoQueryKillsANodeTest {
    private static final int NODES = 5;

    private static final String HUGE_EXPRESSION =
            "SELECT max(greatest(%s)) FROM numbers".formatted(list(12_000, ", ", n -> "x * " + n));
    private static final String MANY_PATTERNS =
            "SELECT count(*) FROM numbers WHERE " + list(2000, " OR ", n -> "(x::text ~ '(?:x{999}){9}" + n + "')");
    private static final String DOUBLING_NAMES =
            "SELECT max(x) FROM %s small %s".formatted("(SELECT x + x - x AS x FROM ".repeat(40), ") t".repeat(40));
    private static final String MANY_WIDE_SCANS =
            list(60, " UNION ALL ", n -> "SELECT max(t) < 'g' FROM texts WHERE x <> " + n);

    private static final List<String> GREEDY = List.of(
            HUGE_EXPRESSION,
            MANY_PATTERNS,
            DOUBLING_NAMES,
            MANY_WIDE_SCANS,
            "SELECT count(*) FROM numbers t "
                    + list(
                            150,
                            " ",
                            n -> "JOIN (SELECT x * 900 AS x FROM small WHERE x <> %d) t%1$d ON t%1$d.x = t.x"
                                    .formatted(n)),
            list(450, " UNION ALL ", n -> "SELECT x % 1000, count(*) FROM numbers WHERE x <> " + n + " GROUP BY 1"),
            "SELECT count(*) FROM numbers WHERE x IN (%s)".formatted(list(200_000, ",", n -> "" + 3 * n)),
            "SELECT %s FROM numbers GROUP BY x / 2 LIMIT 1"
                    .formatted(list(300, ", ", n -> "sum(x * 0.5::float8 + " + n + ")")),
            "SELECT count(*) FROM texts a JOIN texts b ON a.t = b.t",
            "SELECT count(DISTINCT t) FROM texts",
            "SELECT max(t) FROM (SELECT t FROM texts ORDER BY t OFFSET 5) s",
            "SELECT %s FROM texts LIMIT 3000".formatted(list(1000, ", ", n -> "t AS c" + n)),
            "SELECT max(length(repeat(t, 60))) FROM texts",
            "SELECT max(length(replace(replace(t, 'a', t), 'b', t))) FROM texts",
            "SELECT a.t, b.t FROM texts a, texts b ORDER BY 1, 2 LIMIT 30000",
            "SELECT a.x, b.x FROM numbers a, small b",
            "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY t) AS r FROM texts) w",
            "SELECT max(r) FROM (SELECT max(x) OVER (ORDER BY x ROWS 100 PRECEDING) AS r FROM numbers) w",
            "SELECT median(x) FROM numbers",
            "SELECT count(*) FROM (SELECT x FROM numbers INTERSECT ALL SELECT x + 1 FROM numbers) i",
            "SELECT count(*) FROM numbers WHERE x + 1 NOT IN (SELECT nullif(x, 3) FROM numbers)",
            "SELECT count(*) FROM (SELECT variance(x) FROM numbers GROUP BY CUBE (x / 2, x % 3, x % 5, x % 7)) c",
            "WITH RECURSIVE r(s) AS (SELECT 'a'::text UNION SELECT s || s FROM r) SELECT count(*) FROM r",
            "WITH RECURSIVE r(s) AS (SELECT 'a'::text UNION SELECT md5(s || x::text) FROM r, small) SELECT count(*) FROM r",
            "WITH RECURSIVE r(s) AS (SELECT 1::bigint UNION ALL SELECT s + x FROM r, small) SELECT count(*) FROM r");

    @Test
    void memoryThatNoBudgetCountsFailsOnlyItsQuery() throws Exception {
        try (TestCluster cluster = TestCluster.start(NODES, "512m")) {
            Tables.createNumbers(cluster, 200);
            assertThat(cluster.query(1, DOUBLING_NAMES)).containsExactly("999");
            assertThat(cluster.query(0, HUGE_EXPRESSION.replace("numbers", "small")))
                    .containsExactly("" + 999 * 11_999);
            try (Bystanders bystanders = new Bystanders(cluster)) {
                for (int gateway = 0; gateway < 3; gateway++) {
                    int node = gateway;
                    assertThat(assertFails("53200", () -> cluster.query(node, MANY_PATTERNS)))
                            .contains("using the most");
                }
                assertThat(bystanders.takeComplaints()).isEmpty();
            }
            assertAllWell(cluster, 200_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "on"})
    @Tag("long")
    void oneAtATimeAndThenAllAtOnce(String waitForMemory) throws Exception {
        try (TestCluster cluster = TestCluster.start(NODES, "512m");
                ExecutorService clients = Executors.newCachedThreadPool()) {
            Tables.createNumbers(cluster, 5000);
            Tables.createTexts(cluster, 100_000);
            assertThat(cluster.query(0, MANY_WIDE_SCANS)).hasSize(60).containsOnly("t");
            runAll(cluster, waitForMemory, 0, GREEDY);
            List<Callable<Void>> crowd = new ArrayList<>();
            for (int client = 0; client < 4 * NODES; client++) {
                List<String> queries = new ArrayList<>(GREEDY);
                Collections.shuffle(queries, new Random(client));
                int gateway = client % NODES;
                crowd.add(() -> runAll(cluster, waitForMemory, gateway, queries));
            }
            for (Future<Void> client : clients.invokeAll(crowd)) {
                client.get();
            }
            assertAllWell(cluster, 5_000_000);
        }
    }

    private static Void runAll(TestCluster cluster, String waitForMemory, int gateway, List<String> queries)
            throws SQLException {
        try (StreamingClient client = new StreamingClient(cluster.url(gateway))) {
            client.run("SET statement_timeout = '8s'; SET tideline.wait_for_memory = " + waitForMemory);
            for (String sql : queries) {
                try {
                    client.run(sql);
                } catch (SQLException error) {
                    assertThat(error.getSQLState())
                            .as(() -> "%.100s: %s%s".formatted(sql, error.getMessage(), cluster.logs()))
                            .isIn("53200", "57014");
                }
            }
        }
        return null;
    }

    /** A node may refuse work for a moment, until the greedy query has let go everywhere. */
    private static void assertAllWell(TestCluster cluster, long numbers) throws SQLException {
        Freed.await(cluster);
        for (int node = 0; node < NODES; node++) {
            assertThat(cluster.query(node, "SELECT count(*) FROM numbers WHERE x % 2 < 2"))
                    .containsExactly("" + numbers);
        }
    }
}
