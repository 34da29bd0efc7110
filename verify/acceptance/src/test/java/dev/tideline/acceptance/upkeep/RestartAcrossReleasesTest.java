package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.columns.wire.Versions;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RestartAcrossReleasesTest {
    @Test
    void noNodeIsStoppedIfItsSuccessorCouldNotJoin() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            ProcessHandle first = cluster.local().process(0).orElseThrow();
            // Or they would mark their folders again.
            cluster.local().nodes().forEach(cluster::pause);
            for (int node : cluster.local().nodes()) {
                Path folder = cluster.local().dataDirectory(node);
                Files.move(folder.resolve("format-revision-" + Versions.REVISION), folder.resolve("format-revision-8"));
            }

            Finished restart =
                    Finished.tideline("restart", "--dir", cluster.directory().toString());

            assertThat(restart.errors()).contains("Use down, and then up");
            assertThat(restart.exitCode()).isOne();
            assertThat(first.isAlive()).isTrue();
        }
    }
}
