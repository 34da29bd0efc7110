package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.MemoizedSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RefusedThreadTest {
    /** A node halts when one of its threads dies so. Otherwise it would look healthy, and never vote again. */
    @Test
    void aVoterThatIsRefusedTheThreadToCloseRatisDoesNotCarryOn(@TempDir Path folder) throws Exception {
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            Object voter = Internals.get(cluster.node(0), "voter");
            Object run = Internals.get(voter, "run");
            Object server = Internals.get(run, "server");
            var death = new CompletableFuture<Throwable>();
            ((Thread) Internals.get(voter, "supervisor")).setUncaughtExceptionHandler((_, e) -> death.complete(e));
            ExecutorService refusing = Executors.newCachedThreadPool(_ -> {
                throw new OutOfMemoryError("unable to create native thread: process/resource limits reached");
            });
            Internals.set(server, "executor", MemoizedSupplier.valueOf(() -> refusing));
            try {
                @SuppressWarnings("unchecked")
                var failure = (AtomicReference<Throwable>) Internals.get(run, "failure");
                failure.set(new IOException("an append failed"));

                assertThat(death).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(OutOfMemoryError.class);
            } finally {
                ((JvmPauseMonitor) Internals.get(server, "pauseMonitor")).stop();
                ((RaftServer.Division) Internals.get(run, "division")).close();
            }
        }
    }
}
