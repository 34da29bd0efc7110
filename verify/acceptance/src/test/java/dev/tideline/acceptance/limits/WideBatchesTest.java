package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No budget is charged for the batch in hand. On the smallest nodes, six cores with a wide one each could fill the heap. */
class WideBatchesTest {
    private static final int CLIENTS = 2;

    private static final List<String> WIDE = List.of(
            "SELECT max(%s) FROM (SELECT %s FROM numbers WHERE x %% 4 = 0 GROUP BY x) g"
                    .formatted(
                            list(400, " + ", n -> "s" + n),
                            list(400, ", ", n -> "sum(x %% %d) AS s%d".formatted(n + 2, n))),
            "SELECT max(%s) FROM (SELECT %s FROM numbers GROUP BY x / 2) g"
                    .formatted(
                            list(400, " + ", n -> "s" + n),
                            list(400, ", ", n -> "sum(x %% %d) AS s%d".formatted(n + 2, n))),
            "SELECT length(percentile_disc(0.5) WITHIN GROUP (ORDER BY lpad(md5(x::text), 60000, 'ab'))) FROM numbers WHERE x < 150000");

    @ParameterizedTest
    @ValueSource(strings = {"off", "on"})
    void theyHaltNoNodeAndFailNoBystander(String waitForMemory) throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m", 6);
                ExecutorService clients = Executors.newCachedThreadPool()) {
            Tables.createNumbers(cluster, 10_000);
            try (Bystanders bystanders = new Bystanders(cluster)) {
                List<Callable<Void>> crowd = IntStream.range(0, CLIENTS)
                        .<Callable<Void>>mapToObj(gateway -> () -> runAll(cluster, waitForMemory, gateway))
                        .toList();
                for (Future<Void> client : clients.invokeAll(crowd)) {
                    client.get();
                }
                assertThat(bystanders.takeComplaints()).isEmpty();
            }
            assertThat(cluster.local().nodes())
                    .as(cluster::logs)
                    .allMatch(node -> cluster.local().process(node).isPresent());
        }
    }

    private static Void runAll(TestCluster cluster, String waitForMemory, int gateway) {
        for (String sql : WIDE) {
            try {
                cluster.execute(
                        gateway,
                        "SET statement_timeout = '15s'",
                        "SET tideline.wait_for_memory = " + waitForMemory,
                        sql);
            } catch (SQLException error) {
                assertThat(error.getSQLState()).as(cluster::logs).isIn("53200", "57014");
            }
        }
        return null;
    }
}
