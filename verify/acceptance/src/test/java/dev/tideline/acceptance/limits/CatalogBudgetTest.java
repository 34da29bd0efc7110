package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nobody can make a catalog that the smallest nodes could not hold, or could not load again. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CatalogBudgetTest {
    private static final TestCluster CLUSTER = TestCluster.start(5, "512m");

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void tablesOfManyPartitionsFillTheCatalogAndTheClusterStillWritesAndRestarts() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE saved AS SELECT 1 AS k");
        IntFunction<String> create = n -> "CREATE TABLE t" + n + " (k INTEGER) PARTITION BY HASH (k) PARTITIONS 65536";
        try (var client = new StreamingClient(CLUSTER.url(1))) {
            assertFails("53200", () -> client.run(names(250, create, ";")));
        }
        int made = countUntilRefused(200, create);

        CLUSTER.kill(0, 1, 2, 3, 4);
        CLUSTER.restart();

        assertFails("53200", () -> CLUSTER.execute(2, create.apply(made)));
        CLUSTER.execute(3, "INSERT INTO saved VALUES (2)", "DROP TABLE t0", create.apply(0));
        assertThat(CLUSTER.query(4, "SELECT sum(k) FROM saved")).containsExactly("3");
        CLUSTER.execute(0, "DROP TABLE " + names(made, n -> "t" + n, ", "));
    }

    @Test
    void largeViewsFillTheCatalogAndCanBeDropped() throws SQLException {
        String padding = "x".repeat(1 << 20);
        int made = countUntilRefused(20, n -> "CREATE VIEW v" + n + " AS SELECT /* " + padding + " */ 1 AS one");

        CLUSTER.execute(1, "BEGIN", "DROP VIEW " + names(made, n -> "v" + n, ", "), "COMMIT");
        assertThat(CLUSTER.query(2, "SELECT view_name FROM system.views")).isEmpty();
    }

    @Test
    void aBlockCannotChangeAPasswordWithoutEnd() throws SQLException {
        CLUSTER.execute(0, "CREATE USER guest PASSWORD 'x'");
        String key = "A".repeat(43) + "=";
        String changes = "ALTER USER guest PASSWORD 'SCRAM-SHA-256$4096:QUFBQUFB$%s:%s';"
                .formatted(key, key)
                .repeat(1000);
        try (var guest = new StreamingClient(CLUSTER.url(1).replaceFirst("//[^@]*@", "//guest:x@"))) {
            guest.run("BEGIN");
            assertFails("53200", () -> {
                for (int thousands = 0; thousands < 11; thousands++) {
                    guest.run(changes);
                }
            });
            for (String sql : List.of("ROLLBACK", changes)) {
                guest.run(sql);
            }
        }
    }

    private static int countUntilRefused(int most, IntFunction<String> statement) throws SQLException {
        int[] made = {0};
        try (var client = new StreamingClient(CLUSTER.url(0))) {
            String why = assertFails("53200", () -> {
                for (; made[0] < most; made[0]++) {
                    client.run(statement.apply(made[0]));
                }
            });
            assertThat(why).contains("The catalog is full");
        }
        assertThat(made[0]).isPositive();
        return made[0];
    }

    private static String names(int count, IntFunction<String> name, String separator) {
        return IntStream.range(0, count).mapToObj(name).collect(joining(separator));
    }
}
