package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.Finished.tideline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A voter whose disk takes no writes goes on answering SQL, so answering says nothing of its vote. */
class UnableVotersTest {
    @Test
    void statusNamesThemAndRestartStopsNoVoterThatIsNeeded() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            String folder = cluster.directory().toString();
            cluster.execute(0, "CREATE TABLE t (n BIGINT)");
            restartWithUnwritableCatalog(cluster, 3);
            restartWithUnwritableCatalog(cluster, 4);

            Finished status = tideline("status", "--dir", folder);
            assertThat(status.output()).contains("DEGRADED", "voters that cannot vote: 3, 4");
            assertThat(status.exitCode()).isOne();

            ProcessHandle first = cluster.local().process(0).orElseThrow();
            Finished restart = tideline("restart", "--dir", folder);
            assertThat(restart.errors()).contains("voters [3, 4] cannot vote");
            assertThat(restart.exitCode()).isOne();
            assertThat(first.isAlive()).isTrue();
            cluster.execute(1, "INSERT INTO t VALUES (1)");
        }
    }

    /** A file in the folder's place refuses every write, as a full disk does, and needs no right to mount one. */
    private static void restartWithUnwritableCatalog(TestCluster cluster, int node) throws IOException {
        cluster.kill(node);
        Path catalog = cluster.local().dataDirectory(node).resolve("catalog");
        Files.move(catalog, cluster.directory().resolve("catalog-" + node));
        Files.createFile(catalog);
        cluster.restart(node);
    }
}
