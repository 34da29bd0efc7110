package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A known issue: skipped while both histories serve, and failing once one does not. */
@Timeout(300)
class TwoHistoriesTest {
    @Test
    void anOverrideFromReplacedVotersShouldLeaveOneHistory(@TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, 8)) {
            cluster.startAll().stopAll();
            for (int voter = 0; voter < 3; voter++) {
                cluster.backUp(voter);
            }
            cluster.replaceVoterAfter = Duration.ofSeconds(2);
            cluster.startAll();
            IntStream.range(0, 3).forEach(cluster::stopUntilReplaced);

            cluster.replaceVoterAfter = Duration.ofHours(1);
            cluster.isolate(0, 1, 2);
            for (int voter = 0; voter < 3; voter++) {
                cluster.restore(voter);
                cluster.start(voter, true);
            }
            cluster.awaitReady(0, 1, 2);
            cluster.create(0, "restored");
            cluster.create(3, "left running");

            assertThat(cluster.tables(0)).containsExactly("restored");
            assertThat(cluster.tables(3)).containsExactly("left running");
        }
        Assumptions.abort(
                "Known issue override-leaves-two-histories: each has acknowledged a write that the other lacks");
    }
}
