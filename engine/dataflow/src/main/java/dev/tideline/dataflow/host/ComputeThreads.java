package dev.tideline.dataflow.host;

import dev.tideline.columns.DeepStack;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Set;

/** This process's compute threads. They come and go, and the JVM forgets a thread's processor time when it ends. */
public final class ComputeThreads {
    private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();
    private static final Set<Thread> RUNNING = new HashSet<>();
    private static long endedNanos;

    private ComputeThreads() {}

    /** The processor time of all that there have been. It never falls. */
    public static synchronized long cpuNanos() {
        return endedNanos + RUNNING.stream().mapToLong(ComputeThreads::cpuNanos).sum();
    }

    static Thread unstarted(Runnable work) {
        return Thread.ofPlatform()
                .daemon()
                .name("compute")
                .stackSize(DeepStack.BYTES)
                .unstarted(() -> {
                    begin();
                    try {
                        work.run();
                    } finally {
                        end();
                    }
                });
    }

    private static synchronized void begin() {
        RUNNING.add(Thread.currentThread());
    }

    private static synchronized void end() {
        endedNanos += cpuNanos(Thread.currentThread());
        RUNNING.remove(Thread.currentThread());
    }

    static long cpuNanos(Thread thread) {
        return Math.max(0, CLOCKS.getThreadCpuTime(thread.threadId()));
    }
}
