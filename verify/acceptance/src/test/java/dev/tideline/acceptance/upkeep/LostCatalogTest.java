package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segment files outlive their catalog. No other catalog may take them for rubbish. */
class LostCatalogTest {
    @TempDir
    Path kept;

    @Test
    void segmentsAreNeverLeftToAnotherCatalog() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            cluster.execute(0, "CREATE TABLE t (n BIGINT)", "INSERT INTO t VALUES (1), (2), (3)");
            int holder = Integer.parseInt(
                    cluster.query(0, "SELECT MIN(node) FROM system.replicas").getFirst());
            Path folder = cluster.local().dataDirectory(holder);
            cluster.kill(0, 1, 2, 3, 4);
            List<Path> segments = segments(folder);
            assertThat(segments).isNotEmpty();

            for (int node : cluster.local().nodes()) {
                Files.move(cluster.local().dataDirectory(node).resolve("catalog"), kept.resolve("catalog-" + node));
            }
            var starting = CompletableFuture.runAsync(() -> cluster.restart(0, 1, 2, 3, 4));
            while (!starting.isDone() && !hasRefusedEverywhere(cluster)) {
                Thread.sleep(100);
            }
            assertThat(starting).as("a start with no catalog").isNotDone();
            cluster.kill(0, 1, 2, 3, 4);
            assertThatThrownBy(starting::join).hasMessageContaining("stopped");

            // A cluster that is truly new, at the same addresses, and then one of the old disks turns up.
            Files.move(folder, kept.resolve("old"));
            cluster.local().nodes().stream().filter(node -> node != holder).forEach(cluster::wipe);
            cluster.local().forgetFounding();
            cluster.restart(0, 1, 2, 3, 4);
            cluster.kill(holder);
            Files.move(folder, kept.resolve("new"));
            Files.move(kept.resolve("old"), folder);
            assertThatThrownBy(() -> cluster.restart(holder)).hasMessageContaining("stopped");
            assertThat(cluster.local().log(holder)).content().contains("holds segments of another catalog");
            assertThat(segments(folder)).isEqualTo(segments);
        }
    }

    private static boolean hasRefusedEverywhere(TestCluster cluster) throws IOException {
        for (int node : cluster.local().nodes()) {
            if (!Files.readString(cluster.local().log(node)).contains("will not found a new catalog")) {
                return false;
            }
        }
        return true;
    }

    private static List<Path> segments(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("storage/segments"))) {
            return files.sorted().toList();
        }
    }
}
