package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.raft.RatisLock;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader that steps down holds Ratis's lock while it fails the writes under way. The network thread must not want it. */
@Timeout(120)
class BlockedRatisTest {
    @Test
    void theNetworkThreadRunsWhileAWriteWaitsForRatis(@TempDir Path folder) throws Exception {
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            cluster.create(0, "first");
            ReplicatedCatalog leader = cluster.node(cluster.leader(0));
            synchronized (RatisLock.of(leader)) {
                Thread.ofPlatform().daemon().start(() -> leader.submit(CatalogCluster.table("second")));
                CatalogCluster.await(
                        () -> aWriteWaitsForRatis() || !leader.leader().equals(OptionalInt.of(leader.self())));
                assertThat(CompletableFuture.runAsync(() -> {}, leader.transport()::execute))
                        .succeedsWithin(Duration.ofSeconds(30));
            }
        }
    }

    private static boolean aWriteWaitsForRatis() {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 1))
                .filter(thread ->
                        thread.getLockOwnerId() == Thread.currentThread().threadId())
                .anyMatch(thread -> thread.getStackTrace()[0].getMethodName().equals("appendTransaction"));
    }
}
