package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * An override with a fast clock, then one from backups. No clock is set here: the two are made in the opposite order,
 * which leaves the same folders.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OverrideAndClocksTest {
    private static final List<Integer> RESTORED = List.of(0, 1, 2);

    @Test
    void anOverrideFromBackupsOutlastsAnEarlierOneWhoseClockWasFast() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            stopAndKeep(cluster, "backup");
            cluster.local().start(RESTORED, true);
            cluster.execute(0, "CREATE TABLE acknowledged (n BIGINT)");
            stopAndKeep(cluster, "last-override");

            putBack(cluster, "backup");
            cluster.local().start(RESTORED, true);
            cluster.restart();
            cluster.kill(0, 1, 2, 3, 4);

            putBack(cluster, "last-override");
            Future<Boolean> restart = CompletableFuture.supplyAsync(cluster.local()::start, Thread::startVirtualThread);
            while (!restart.isDone() && haveSetAside(cluster).isEmpty()) {
                Thread.sleep(100);
            }
            assertThat(haveSetAside(cluster))
                    .as("voters that gave up the acknowledged write")
                    .isEmpty();
            assertThat(restart.get()).as("serving").isFalse();
            // It names the voters that it has heard so far.
            while (!refusal(cluster).contains("Voters [0, 1, 2] and voters [3, 4]")) {
                Thread.sleep(100);
            }

            cluster.kill(0, 1, 2, 3, 4);
            for (int node : List.of(3, 4)) {
                Files.move(cluster.local().dataDirectory(node).resolve("catalog"), kept(cluster, "given-up", node));
            }
            cluster.restart();
            assertThat(cluster.query(4, "SELECT count(*) FROM acknowledged")).containsExactly("0");
        }
    }

    private static String refusal(TestCluster cluster) {
        return assertThrows(SQLException.class, () -> cluster.connect(0)).getMessage();
    }

    private static List<Integer> haveSetAside(TestCluster cluster) {
        return RESTORED.stream()
                .filter(node -> Files.exists(cluster.local().dataDirectory(node).resolve("catalog/raft-damaged")))
                .toList();
    }

    private static void stopAndKeep(TestCluster cluster, String name) {
        cluster.kill(0, 1, 2, 3, 4);
        for (int node : RESTORED) {
            String from = cluster.local().dataDirectory(node).toString();
            assertThat(Finished.run(
                                    "",
                                    "cp",
                                    "-a",
                                    from,
                                    kept(cluster, name, node).toString())
                            .exitCode())
                    .isZero();
        }
    }

    private static void putBack(TestCluster cluster, String name) throws IOException {
        for (int node : RESTORED) {
            cluster.wipe(node);
            Files.move(kept(cluster, name, node), cluster.local().dataDirectory(node));
        }
    }

    private static Path kept(TestCluster cluster, String name, int node) {
        return cluster.directory().resolve(name + "-" + node);
    }
}
