package dev.tideline.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.PassingValues;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class ComputePoolTest {
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final ThreadedHost host = new ThreadedHost(null, loop, 1, 1 << 20);
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    @AfterEach
    void close() {
        release.complete(null);
        host.close();
        loop.shutdownNow();
    }

    @Test
    void aThreadsProcessorTimeOutlivesIt() throws InterruptedException {
        long before = ComputeThreads.cpuNanos();
        long burnt = 20_000_000;
        Thread thread = ComputeThreads.unstarted(() -> {
            while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < burnt) {
                Thread.onSpinWait();
            }
        });
        thread.start();
        thread.join();
        assertThat(ComputeThreads.cpuNanos() - before).isGreaterThan(burnt / 2);
    }

    @Test
    void tasksThatDoNotEndHoldNoOtherBack() throws InterruptedException {
        CountDownLatch ran = new CountDownLatch(1);
        host.compute(release::join);
        host.compute(release::join);
        host.compute(ran::countDown);
        ran.await();
    }

    @Test
    void manyThreadsEachGetLessRoomForValues() throws InterruptedException {
        try (ThreadedHost crowded = new ThreadedHost(null, loop, 64, 1 << 20)) {
            CountDownLatch started = new CountDownLatch(3 * 64);
            for (int task = 0; task < 3 * 64; task++) {
                crowded.compute(() -> {
                    started.countDown();
                    release.join();
                });
            }
            started.await();

            assertThat(64 * PassingValues.limitBytes())
                    .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 16);
        }
    }

    @Test
    void urgentWorkGetsAThreadThatTakesNothingElse() throws Exception {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Thread> urgent = new CompletableFuture<>();
        host.compute(() -> {
            started.complete(null);
            release.join();
        });
        started.get();
        host.compute(release::join);
        host.computeFirst(() -> urgent.complete(Thread.currentThread()));
        urgent.get().join();
    }

    @Test
    void aShortQueryPassesAGatewaysEndlessWorkOnAThreadThatTakesNothingElse() throws Exception {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Thread> ran = new CompletableFuture<>();
        host.computeFirst(() -> {
            started.complete(null);
            release.join();
        });
        started.get();
        host.compute(release::join, 1);
        host.computeShort(() -> ran.complete(Thread.currentThread()), 2);
        ran.get().join();
    }

    @Test
    void turnsAreLongerBesideLongTasksAndShrinkWhenThoseHaveGone() throws Exception {
        ComputePool pool = new ComputePool(1, loop);
        long shortest = pool.turnNanos();
        run(pool, 20, () -> LockSupport.parkNanos(20 * Durations.MILLISECOND));
        long lengthened = pool.turnNanos();
        assertThat(lengthened).isGreaterThan(4 * shortest);
        run(pool, 2000, () -> {});
        assertThat(pool.turnNanos()).isLessThan(lengthened);
        pool.close();
    }

    private static void run(ComputePool pool, int times, Runnable task) throws Exception {
        for (int done = 0; done < times; done++) {
            CompletableFuture.runAsync(task, work -> pool.add(work, System.nanoTime()))
                    .get();
        }
    }

    @Test
    void aRelievedThreadEndsWithItsTask() throws Exception {
        CompletableFuture<Thread> slow = new CompletableFuture<>();
        CompletableFuture<Thread> spare = new CompletableFuture<>();
        host.compute(() -> {
            slow.complete(Thread.currentThread());
            release.join();
        });
        host.compute(() -> spare.complete(Thread.currentThread()));
        assertThat(spare.get()).isNotSameAs(slow.get());
        release.complete(null);
        slow.get().join();
        assertThat(host.cores()).isOne();
    }
}
