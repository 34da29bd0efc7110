package dev.tideline.acceptance.corrections;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.LiveFolders;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FailedRetentionTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(5);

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
