package dev.tideline.acceptance.freight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Slowdown;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ledger's promise: whatever is retried or doubled, each piece of work counts once and no row is sent twice. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ExactlyOnce {
    /** Far more than the buffers on its way hold, so it is still running when its first row is read. */
    private static final String EVERYTHING = "SELECT * FROM shipment_events UNION ALL SELECT * FROM shipment_events";

    FreightCluster freight;

    abstract FreightCluster startCluster() throws Exception;

    @BeforeAll
    void start() throws Exception {
        freight = startCluster();
    }

    @AfterAll
    void stop() throws SQLException {
        freight.close();
    }

    @ParameterizedTest
    @CsvSource({"failing, 0.01, 1", "failing, 0.3, 2", "failing+barriers+unhedged, 0.3, 3"})
    void failedTasksAreRetried(String condition, double rate, int gateway) throws SQLException {
        long before = freight.total("retries", gateway);
        freight.assertExact(gateway, Condition.parse(condition).settings(rate), freight.queries(gateway));
        assertThat(freight.total("retries", gateway)).isGreaterThan(before);
    }

    /** No relay's catalog has these segments. It has a table of that name, but with other rows and fewer partitions. */
    @Test
    void aBlocksOwnRowsAreCountedOnce() throws SQLException {
        freight.cluster()
                .execute(
                        0,
                        "CREATE TABLE replaced (x BIGINT) PARTITION BY HASH (x) PARTITIONS 2",
                        "CREATE TABLE grown (x BIGINT) PARTITION BY HASH (x) PARTITIONS 64",
                        "INSERT INTO replaced VALUES (1)",
                        "INSERT INTO grown SELECT * FROM generate_series(1, 5000)");
        try (Connection block = freight.cluster().connect(1);
                Statement statement = block.createStatement();
                var _ = new Slowdown(
                        () -> freight.cluster().local().process(2).stream().toList())) {
            statement.execute("""
                    BEGIN; SET tideline.task_failure_rate = 0.3; DROP TABLE replaced;
                    CREATE TABLE replaced (x BIGINT) PARTITION BY HASH (x) PARTITIONS 64;
                    INSERT INTO grown SELECT x + 5000 FROM grown; INSERT INTO replaced SELECT x FROM grown
                    """);
            for (String from : List.of("grown", "replaced", "grown JOIN replaced USING (x)")) {
                assertThat(TestCluster.query(block, "SELECT count(*), sum(x) FROM " + from))
                        .containsExactly("10000|50005000");
            }
        }
    }

    @Test
    void aSlowNodesWorkIsDoubledOnlyWithHedgingOn() throws SQLException {
        try (var _ =
                new Slowdown(() -> freight.cluster().local().process(3).stream().toList())) {
            freight.assertExact(
                    4,
                    Condition.parse("unhedged").settings(0),
                    freight.queries(4).subList(0, 5));
            assertThat(freight.total("hedges", 4)).isZero();
            freight.assertExact(4, Condition.parse("healthy").settings(0), freight.queries(4));
            assertThat(freight.total("hedges", 4)).isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource({"failing, 1, 5", "failing+barriers+unhedged, 2, 3"})
    void twoNodesAreKilledMidQuery(String condition, int one, int another) throws Exception {
        String settings = Condition.parse(condition).settings(0.01);
        AtomicBoolean over = new AtomicBoolean();
        CountDownLatch busy = new CountDownLatch(2);
        try (var analysts = Executors.newCachedThreadPool()) {
            List<Future<Object>> others = Stream.of(freight.queries(one), FreightCluster.SHUFFLED)
                    .map(queries -> analysts.submit(() -> {
                        busy.countDown();
                        while (!over.get()) {
                            freight.assertExact(6, settings, queries);
                        }
                        return null;
                    }))
                    .toList();
            try {
                busy.await();
                freight.assertExact(
                        0,
                        "SET tideline.task_failure_rate = 0.01",
                        EVERYTHING,
                        () -> freight.cluster().kill(one, another));
            } finally {
                over.set(true);
            }
            for (Future<Object> other : others) {
                other.get();
            }
        } finally {
            freight.cluster().restart();
        }
    }
}
