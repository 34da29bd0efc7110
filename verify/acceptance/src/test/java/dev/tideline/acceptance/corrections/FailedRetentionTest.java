package dev.tideline.acceptance.corrections;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.LiveFolders;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FailedRetentionTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(5);

    @Test
    void rowsThatAreAlwaysBeingUpdatedDoNotHoldUpTheOthers() throws Exception {
        cluster.execute(
                0,
                "CREATE TABLE visits AS SELECT n AS id, 0 AS hits, current_date - n % 2 * 99 AS day"
                        + " FROM generate_series(1, 400000) n");
        AtomicBoolean isOver = new AtomicBoolean();
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            try {
                CountDownLatch warm = new CountDownLatch(40);
                List<Future<?>> updaters = IntStream.range(0, 4)
                        .<Future<?>>mapToObj(node -> clients.submit(() -> {
                            try (Connection connection = cluster.connect(node);
                                    Statement statement = connection.createStatement()) {
                                while (!isOver.get()) {
                                    statement.execute("UPDATE visits SET hits = hits + 1 WHERE id = " + (2 * node + 1));
                                    warm.countDown();
                                }
                            }
                            return node;
                        }))
                        .toList();
                warm.await();
                cluster.execute(4, "ALTER TABLE visits SET (retention = '10 days', retention_column = day)");
                String mostAreGone = "SELECT count(*) < 10000 FROM visits WHERE id % 2 = 1";
                long startNanos = System.nanoTime();
                while (cluster.query(4, mostAreGone).contains("f")) {
                    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMinutes(2));
                    Thread.sleep(500);
                }
                isOver.set(true);
                for (Future<?> updater : updaters) {
                    updater.get();
                }
            } finally {
                isOver.set(true);
            }
        }
        assertThat(cluster.query(4, "SELECT count(*) FROM visits WHERE id % 2 = 0"))
                .containsExactly("200000");
    }

    /** The paused node holds the leader up as it asks for the clocks, after it has read the first period. */
    @Test
    void noRowGoesByAnEarlierPeriodThatComparesEqual() throws Exception {
        int leader = Integer.parseInt(
                cluster.query(0, "SELECT node FROM system.nodes WHERE leader").getFirst());
        int other = (leader + 1) % 5;
        String keep = "ALTER TABLE sent SET (retention = '%s', retention_column = day)";
        cluster.execute(leader, "CREATE TABLE sent AS SELECT current_date - 363 AS day");
        cluster.pause(other);
        cluster.execute(leader, keep.formatted("360 days"));
        Thread.sleep(2300);
        cluster.execute(leader, keep.formatted("1 year"));
        List<String> left = cluster.query(leader, "TABLE sent");
        cluster.resume(other);
        Thread.sleep(Duration.ofSeconds(8));
        assertThat(cluster.query(leader, "TABLE sent")).isEqualTo(left);
    }

    @Test
    void aTableThatCannotBeReadDoesNotHoldUpAnother() throws Exception {
        cluster.execute(0, "CREATE TABLE lost AS SELECT current_date - n AS day FROM generate_series(0, 400) s(n)");
        cluster.kill(0, 1, 2, 3, 4);
        for (Path file : LiveFolders.find(
                cluster.directory(),
                file -> Files.isRegularFile(file) && file.toString().contains("/storage/"))) {
            Files.delete(file);
        }
        cluster.restart();
        TestCluster.assertFails(
                "58000", () -> cluster.execute(0, "SET tideline.partition_deadline = '1s'", "TABLE lost"));
        cluster.execute(
                0,
                "CREATE TABLE visits (day DATE)",
                "ALTER TABLE visits SET (retention = '10 days', retention_column = day)",
                "ALTER TABLE lost SET (retention = '10 days', retention_column = day)");

        for (int round = 0; round < 4; round++) {
            cluster.execute(0, "INSERT INTO visits VALUES (current_date - 400)");
            long startNanos = System.nanoTime();
            while (!cluster.query(1, "TABLE visits").isEmpty()) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(18));
                Thread.sleep(200);
            }
        }
    }
}
