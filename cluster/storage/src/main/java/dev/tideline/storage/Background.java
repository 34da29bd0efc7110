package dev.tideline.storage;

import dev.tideline.columns.Heap;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Threads;
import dev.tideline.transport.ShortTurns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Storage's threads. A chore that fails is simply tried again on the next beat. */
final class Background implements AutoCloseable {
    interface Chore {
        void run() throws Exception;
    }

    private static final Logger LOG = LoggerFactory.getLogger(Background.class);

    private final Duration beat;
    private final List<ExecutorService> executors = new ArrayList<>();
    private volatile boolean closed;

    Background(Duration beat) {
        this.beat = beat;
    }

    ExecutorService pool(String name, int threads) {
        executors.add(Threads.pool(threads, named(name)));
        return executors.getLast();
    }

    /** For work that a client waits for, and that is over soon. Its threads do not wait for a scan's turn on the core to end. */
    ExecutorService promptPool(String name, int threads) {
        executors.add(Threads.pool(threads, ShortTurns.threads(builder(name))));
        return executors.getLast();
    }

    /** Runs the chores in turn on a thread of their own. Beats that a pause swallows are not made up for. */
    void everyBeat(String name, Chore... chores) {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(named(name));
        executors.add(thread);
        thread.scheduleWithFixedDelay(
                () -> List.of(chores).forEach(chore -> attempt(name, chore)), 0, beat.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        closed = true;
        executors.forEach(ExecutorService::shutdownNow);
        executors.forEach(ExecutorService::close);
    }

    private void attempt(String name, Chore chore) {
        try {
            if (!closed) {
                chore.run();
            }
        } catch (SqlException expected) {
            LOG.debug("Postponed {}: {}", name, expected.getMessage());
        } catch (OutOfMemoryError failure) {
            // In a full heap even the warning could fail, and that would end this thread's beats for good.
            LOG.warn("Postponed {}", name, Heap.survive(failure));
        } catch (Exception failure) {
            if (!closed) {
                LOG.warn("Postponed {}", name, failure);
            }
        }
    }

    private static ThreadFactory named(String name) {
        return builder(name).factory();
    }

    private static Thread.Builder.OfPlatform builder(String name) {
        return Thread.ofPlatform().name("storage-" + name + "-", 0).daemon();
    }
}
