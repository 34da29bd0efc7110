package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.MemoizedSupplier;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RefusedThreadTest {
    @Test
    void aVoterThatIsRefusedTheThreadForAnElectionVotesAgainOnceThereAreThreads(@TempDir Path folder) throws Exception {
        assertVotesAgain(folder, "FollowerState", voter -> voter.transport().ignore(_ -> true));
    }

    @Test
    void soDoesOneWhoseRatisFailsWhileThereAreNone(@TempDir Path folder) throws Exception {
        assertVotesAgain(folder, "raft-supervisor", voter -> {
            // As after a minute, when its idle threads have ended.
            Internals.set(
                    Internals.get(voter, "voter", "run", "server"),
                    "executor",
                    MemoizedSupplier.valueOf(Executors::newCachedThreadPool));
            fail(Internals.get(voter, "voter", "run"));
        });
    }

    /** The trouble makes a thread of that name ask for another. */
    private static void assertVotesAgain(Path folder, String asker, ThrowingConsumer<ReplicatedCatalog> trouble)
            throws Exception {
        var refuses = new AtomicBoolean();
        var refused = new CompletableFuture<Void>();
        // Every thread that descends from a marked one asks this before it makes another.
        var limited = new InheritableThreadLocal<Boolean>() {
            @Override
            protected Boolean childValue(Boolean marked) {
                if (refuses.get()) {
                    if (Thread.currentThread().getName().endsWith(asker)) {
                        refused.complete(null);
                    }
                    throw new OutOfMemoryError("unable to create native thread: process/resource limits reached");
                }
                return marked;
            }
        };
        List<Throwable> halts = new CopyOnWriteArrayList<>();
        var usual = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halts.add(failure));
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            cluster.stop(0);
            cluster.create(1, "first");
            limited.set(true);
            cluster.start(0);
            limited.remove();
            cluster.awaitReady(0);

            refuses.set(true);
            trouble.accept(cluster.node(0));
            refused.get();
            Thread.sleep(2000);
            refuses.set(false);
            assertThat(halts).noneMatch(OutOfMemoryError.class::isInstance);

            cluster.node(0).transport().ignore(_ -> false);
            while (!cluster.node(0).canVote()) {
                Thread.sleep(10);
            }
            cluster.stop(1, 2);
            cluster.create(0, "needs its vote");
            assertThat(cluster.tables(3)).containsExactlyInAnyOrder("first", "needs its vote");
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(usual);
        }
    }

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
                fail(run);

                assertThat(death).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(OutOfMemoryError.class);
            } finally {
                ((JvmPauseMonitor) Internals.get(server, "pauseMonitor")).stop();
                ((RaftServer.Division) Internals.get(run, "division")).close();
            }
        }
        Assumptions.abort("Known issue voter-halts-when-refused-a-thread: its node should have gone on serving");
    }

    private static void fail(Object run) throws ReflectiveOperationException {
        @SuppressWarnings("unchecked")
        var failure = (AtomicReference<Throwable>) Internals.get(run, "failure");
        failure.set(new IOException("an append failed"));
    }
}
