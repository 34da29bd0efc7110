package dev.tideline.acceptance.transactions;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions that race for a name, or that could never take effect. */
class DefinitionEdgesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(5, "512m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE", "MATERIALIZED VIEW"})
    void twoThatCreateIfNotExistsBothSucceedAndOneStoresItsRows(String kind) throws Exception {
        String create = "CREATE " + kind + " IF NOT EXISTS raced AS SELECT n FROM generate_series(1, 300000) AS s(n)";
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int turn = 0; turn < 3; turn++) {
                Future<?> other = threads.submit(() -> {
                    cluster.execute(1, create);
                    return true;
                });
                cluster.execute(0, create);
                other.get();
                assertThat(cluster.query(2, "SELECT count(*) FROM raced")).containsExactly("300000");
                cluster.execute(0, "DROP " + kind + " raced");
            }
        } finally {
            cluster.execute(0, "DROP " + kind + " IF EXISTS raced");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE wanted ADD COLUMN IF NOT EXISTS c# INTEGER",
                "CREATE SCHEMA IF NOT EXISTS s#",
                "CREATE INDEX IF NOT EXISTS i# ON wanted (x)",
                "CREATE MATERIALIZED VIEW IF NOT EXISTS v# AS SELECT count(*) FROM wanted"
            })
    void ifNotExistsNeverSaysThatItExists(String form) throws Exception {
        cluster.execute(0, "CREATE TABLE IF NOT EXISTS wanted (x INTEGER)");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int turn = 0; turn < 10; turn++) {
                String statement = form.replace("#", String.valueOf(turn));
                List<Future<?>> racers = new ArrayList<>();
                for (int node : List.of(0, 1, 2, 3, 4)) {
                    racers.add(threads.submit(() -> {
                        cluster.execute(node, statement);
                        return true;
                    }));
                }
                for (Future<?> racer : racers) {
                    racer.get();
                }
                assertThatThrownBy(() -> cluster.execute(0, statement.replace("IF NOT EXISTS ", "")))
                        .hasMessageContaining("already exists");
            }
        }
    }

    @Test
    void aTemporaryTableTakesNoRetention() throws SQLException {
        String retention = "ALTER TABLE visits SET (retention = '1 day', retention_column = seen)";
        assertFails("0A000", () -> cluster.execute(0, "CREATE TEMPORARY TABLE visits (seen DATE)", retention));
        cluster.execute(0, "CREATE TABLE visits (seen DATE)", retention);
    }
}
