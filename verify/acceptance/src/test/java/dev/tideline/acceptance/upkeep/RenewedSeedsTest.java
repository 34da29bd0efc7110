package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The five seeds start with empty folders, while the only node that remembers the cluster is stopped. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RenewedSeedsTest {
    private static final List<Integer> SEEDS = List.of(0, 1, 2, 3, 4);

    @Test
    void seedsThatAreToldOfTheClusterFoundNoOther() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            growAndWipeTheSeeds(cluster);
            assertNothingIsFounded(cluster);
        }
    }

    /** The other node's folder is out of sight, as on another machine, so they are not given --join-only. */
    @Test
    @KnownIssue(name = "renewed-seeds-found-a-second-cluster", failsWith = "founded a second cluster")
    void norDoSeedsThatAreToldNothing(@TempDir Path elsewhere) throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            growAndWipeTheSeeds(cluster);
            Files.move(cluster.local().dataDirectory(5).resolve("catalog/bookmark"), elsewhere.resolve("bookmark"));
            assertNothingIsFounded(cluster);
        }
    }

    private static void growAndWipeTheSeeds(TestCluster cluster) {
        cluster.restart(cluster.local().addNode());
        cluster.kill(0, 1, 2, 3, 4, 5);
        SEEDS.forEach(cluster::wipe);
    }

    private static void assertNothingIsFounded(TestCluster cluster) throws IOException, InterruptedException {
        var serving = CompletableFuture.supplyAsync(() -> cluster.local().start(SEEDS), Thread::startVirtualThread);
        while (!serving.isDone() && !haveRefused(cluster)) {
            Thread.sleep(100);
        }
        assertThat(serving.getNow(false)).as("founded a second cluster").isFalse();
        assertThat(haveRefused(cluster)).isTrue();
    }

    private static boolean haveRefused(TestCluster cluster) throws IOException {
        for (int seed : SEEDS) {
            if (!Files.readString(cluster.local().log(seed)).contains("will not found a new catalog")) {
                return false;
            }
        }
        return true;
    }
}
