package dev.tideline.server.handover;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** Times one thread's sleeps for {@link OwnPace}. */
final class PaceSampler {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final OwnPace pace;

    /** It guards the writing of the other fields, and of the pace. */
    private final ReentrantLock lock = new ReentrantLock();

    private volatile long wokeNanos;
    private long usedNanos;

    PaceSampler(OwnPace pace) {
        this.pace = pace;
    }

    /** Call it before the sleeping thread starts. */
    void begin() {
        wokeNanos = System.nanoTime();
        usedNanos = system.getProcessCpuTime();
    }

    /** Its thread has no short turns, so it waits for a processor as a query's would. */
    void sleepOnce() {
        LockSupport.parkNanos(OwnPace.INTERVAL_NANOS);
        sampleIfAsleepFor(OwnPace.INTERVAL_NANOS);
    }

    /**
     * For a statement that is about to begin, since a write cannot move later, and a read does so slowly. After one stop, it
     * waits an interval to see whether another follows. It takes the samples itself, as sessions wake before the sleeper.
     */
    void awaitVerdict() {
        if (pace.isSlow()) {
            return;
        }
        sampleIfAsleepFor(OwnPace.INTERVAL_NANOS + OwnPace.STOP_NANOS);
        long until = System.nanoTime() + OwnPace.INTERVAL_NANOS;
        while (pace.hasJustStopped() && !pace.isSlow() && until - System.nanoTime() > 0) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
        sampleIfAsleepFor(OwnPace.INTERVAL_NANOS + OwnPace.STOP_NANOS);
    }

    private void sampleIfAsleepFor(long leastNanos) {
        if (System.nanoTime() - wokeNanos < leastNanos) {
            return;
        }
        lock.lock();
        try {
            long now = System.nanoTime();
            if (now - wokeNanos >= leastNanos) {
                long used = system.getProcessCpuTime();
                pace.woke(now - wokeNanos - OwnPace.INTERVAL_NANOS, used - usedNanos);
                wokeNanos = now;
                usedNanos = used;
            }
        } finally {
            lock.unlock();
        }
    }
}
