package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The past that a subscription asked for keeps files only until it lapses. */
class LapsingPastTest {
    @Test
    void filesAreDeletedAgainWhicheverCommandEndsThePeriod(@TempDir Path directory) {
        try (StorageCluster cluster =
                new StorageCluster(directory, 5, new StorageOptions(64 << 20, 16 << 20, 1, StorageCluster.BEAT))) {
            cluster.insert(0, cluster.create("t", 1), 0, 100);
            cluster.catalog.apply(new Command.KeepPast()).orThrow();
            assertThat(cluster.fileCount()).isPositive();

            cluster.catalog.applyAfter(Duration.ofMinutes(10), new Command.DropTable("t"));

            await("the table's files are gone", () -> cluster.fileCount() == 0);
        }
    }
}
