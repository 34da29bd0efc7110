package dev.tideline.server.handover;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** Times one thread's sleeps for {@link OwnPace}. */
final class PaceSampler {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final OwnPace pace;

    /** It guards the other fields, and the writing of the pace. */
    private final ReentrantLock lock = new ReentrantLock();

    private long wokeNanos;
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

    /** After a second stop, sessions wake before the sleeper does. Their statements should not begin here for want of its verdict. */
    void catchUp() {
        if (pace.hasJustStopped() && !pace.isSlow()) {
            sampleIfAsleepFor(OwnPace.INTERVAL_NANOS + OwnPace.STOP_NANOS);
        }
    }

    private void sampleIfAsleepFor(long leastNanos) {
        if (!lock.tryLock()) {
            return;
        }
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
