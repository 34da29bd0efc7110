package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ReplacedDiskTest {
    /** An operator wipes the next disk as soon as nothing is said to be short of copies. */
    @Test
    void aNodeIsNotUpWhileTheCopiesThatItLostAreListed() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m");
                Connection watcher = cluster.connect(0)) {
            cluster.execute(
                    0,
                    "CREATE TABLE t PARTITION BY HASH (x) PARTITIONS 800 AS SELECT x FROM generate_series(1, 20000) g (x)");
            cluster.kill(4);
            cluster.wipe(4);
            while (isUp(watcher)) {
                Thread.sleep(10);
            }

            Future<?> start = CompletableFuture.runAsync(() -> cluster.restart(4), Thread::startVirtualThread);
            while (!isUp(watcher) && !start.isDone()) {
                TestCluster.query(watcher, "SELECT count(*) FROM system.replicas WHERE node = 4");
            }
            int listed =
                    Integer.parseInt(TestCluster.query(watcher, "SELECT count(*) FROM system.replicas WHERE node = 4")
                            .getFirst());
            String[] files = cluster.local()
                    .dataDirectory(4)
                    .resolve(Path.of("storage", "segments"))
                    .toFile()
                    .list();
            start.get();
            assertThat(listed).isLessThanOrEqualTo(files == null ? 0 : files.length);
        }
    }

    private static boolean isUp(Connection watcher) throws Exception {
        return TestCluster.query(watcher, "SELECT state FROM system.nodes WHERE node = 4")
                .contains("up");
    }
}
