package dev.tideline.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node whose network thread has frozen. Every deadline runs on that thread, so its clients would wait for ever,
 * whereas they notice a dead node, and a service manager starts it again.
 *
 * @param patience in ticks, not by the clock, so that a pause of the whole process does not use it up
 */
record FreezeDetector(Executor watched, Duration tick, int patience, Runnable halt) {
    private static final Logger LOG = LoggerFactory.getLogger(FreezeDetector.class);
    private static final Duration DUMP_PATIENCE = Duration.ofSeconds(10);

    static FreezeDetector ofNetworkThread(Executor thread) {
        return new FreezeDetector(
                thread, Duration.ofSeconds(1), 120, () -> Runtime.getRuntime().halt(1));
    }

    Thread start() {
        return Thread.ofPlatform().name("freeze-detector").daemon().start(this::watch);
    }

    private void watch() {
        try {
            while (answers()) {
                Thread.sleep(tick);
            }
            // The log may be the very thing that it waits for.
            Thread.ofPlatform().daemon().start(FreezeDetector::dumpThreads).join(DUMP_PATIENCE);
            halt.run();
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean answers() throws InterruptedException {
        var answer = new CountDownLatch(1);
        watched.execute(answer::countDown);
        for (int ticks = 0; ticks < patience; ticks++) {
            if (answer.await(tick.toNanos(), TimeUnit.NANOSECONDS)) {
                return true;
            }
        }
        return false;
    }

    private static void dumpThreads() {
        var dump = new StringBuilder();
        for (ThreadInfo thread : ManagementFactory.getThreadMXBean().dumpAllThreads(false, false)) {
            dump.append("%n\"%s\" %s".formatted(thread.getThreadName(), thread.getThreadState()));
            if (thread.getLockOwnerName() != null) {
                dump.append(", for \"%s\"".formatted(thread.getLockOwnerName()));
            }
            for (StackTraceElement frame : thread.getStackTrace()) {
                dump.append("%n    at %s".formatted(frame));
            }
        }
        LOG.error("The network thread has frozen, so this node stops. Its threads:{}", dump);
    }
}
