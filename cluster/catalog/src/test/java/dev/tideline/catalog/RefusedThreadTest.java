package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.apache.ratis.util.MemoizedSupplier;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RefusedThreadTest {
    private static final String REFUSAL = "unable to create native thread: process/resource limits reached";
    private static final Pattern STARTING = Pattern.compile("\\.(RaftRun|LeaderWatch|RaftServerImpl)\\.start\\(");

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

    /** Ratis changes its role on the thread that brings it a request. */
    @Test
    void soDoesOneThatIsRefusedAThreadWhileItAnswersAnother(@TempDir Path folder) throws Exception {
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            cluster.create(0, "first");
            Object voter = Internals.get(cluster.node(0), "voter");
            Object run = Internals.get(voter, "run");
            Object inbox = Internals.get(run, "inbox");
            Method on = inbox.getClass().getDeclaredMethod("on", ExecutorService.class, Callable.class);
            on.setAccessible(true);
            Callable<byte[]> changeOfRole = () -> {
                throw new OutOfMemoryError(REFUSAL);
            };

            var reply = (CompletableFuture<?>) on.invoke(inbox, Internals.get(inbox, "voteThread"), changeOfRole);

            // Had the error ended the thread, as halts a node, there would be no reply.
            assertThatThrownBy(reply::get).hasRootCauseMessage(REFUSAL);
            while (Objects.equals(Internals.get(voter, "run"), run)) {
                Thread.sleep(10);
            }
            assertItsVoteCounts(cluster);
        }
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
                    throw new OutOfMemoryError(REFUSAL);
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
            assertItsVoteCounts(cluster);
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(usual);
        }
    }

    @Test
    void soDoesOneThatIsRefusedTheThreadToCloseRatis(@TempDir Path folder) throws Exception {
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            cluster.create(0, "first");
            Object voter = Internals.get(cluster.node(0), "voter");
            Object run = Internals.get(voter, "run");
            var refusals = new AtomicInteger();
            ExecutorService refusing = Executors.newCachedThreadPool(_ -> {
                refusals.incrementAndGet();
                throw new OutOfMemoryError(REFUSAL);
            });
            Internals.set(Internals.get(run, "server"), "executor", MemoizedSupplier.valueOf(() -> refusing));
            Thread supervisor = (Thread) Internals.get(voter, "supervisor");

            fail(run);
            while (refusals.get() == 0 || Objects.equals(Internals.get(voter, "run"), run)) {
                assertThat(supervisor.isAlive()).isTrue();
                Thread.sleep(10);
            }

            assertItsVoteCounts(cluster);
        }
    }

    /** Each place in a start that asks for a thread is refused once, though the voter has just seen that there are enough. */
    @Test
    void soDoesOneThatIsRefusedThreadsWhileRatisStarts(@TempDir Path folder) throws Exception {
        Set<List<String>> refusedAt = ConcurrentHashMap.newKeySet();
        var limited = new InheritableThreadLocal<Boolean>() {
            @Override
            protected Boolean childValue(Boolean marked) {
                List<String> place = StackWalker.getInstance()
                        .walk(frames -> frames.map(Object::toString).toList());
                if (place.stream().anyMatch(frame -> STARTING.matcher(frame).find()) && refusedAt.add(place)) {
                    throw new OutOfMemoryError(REFUSAL);
                }
                return marked;
            }
        };
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            cluster.stop(0);
            cluster.create(1, "first");
            limited.set(true);
            cluster.start(0);
            limited.remove();

            assertItsVoteCounts(cluster);
            assertThat(refusedAt).hasSizeGreaterThan(2);
        }
    }

    private static void assertItsVoteCounts(CatalogCluster cluster) throws Exception {
        Thread supervisor = (Thread) Internals.get(cluster.node(0), "voter", "supervisor");
        while (!cluster.node(0).canVote()) {
            assertThat(supervisor.isAlive()).as("a node halts if this dies").isTrue();
            Thread.sleep(10);
        }
        cluster.stop(1, 2);
        cluster.create(0, "needs its vote");
        assertThat(cluster.tables(3)).containsExactlyInAnyOrder("first", "needs its vote");
    }

    private static void fail(Object run) throws ReflectiveOperationException {
        @SuppressWarnings("unchecked")
        var failure = (AtomicReference<Throwable>) Internals.get(run, "failure");
        failure.set(new IOException("an append failed"));
    }
}
