package dev.tideline.dataflow.host;

import java.util.HashMap;
import java.util.Map;

/** Adds up the processor time of pieces of work, including those that have not ended. Thread-safe. */
public final class ProcessorMeter {
    private final Host host;

    /** For each thread that is at work, the time on its own clock up to which it has been counted. */
    private final Map<Thread, Long> countedUpTo = new HashMap<>();

    private long untakenNanos;

    public ProcessorMeter(Host host) {
        this.host = host;
    }

    /** Counts the calling thread's time from now on. */
    public void begin() {
        count(Thread.currentThread());
    }

    /** Allocates nothing, since the work may have ended for a full heap. */
    public synchronized void end() {
        Thread thread = Thread.currentThread();
        Long before = countedUpTo.remove(thread);
        if (before != null) {
            untakenNanos += host.processorNanos(thread) - before;
        }
    }

    /** The time used since this was last called. */
    public synchronized long takeNanos() {
        countedUpTo.keySet().forEach(this::count);
        long taken = untakenNanos;
        untakenNanos = 0;
        return taken;
    }

    private synchronized void count(Thread thread) {
        long now = host.processorNanos(thread);
        Long before = countedUpTo.put(thread, now);
        if (before != null) {
            untakenNanos += now - before;
        }
    }
}
