package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.host.Host;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A query's place in line for this node's cores. Short queries that share them all end late, so the one that came first goes
 * first. Once a query has proved long, it takes turns with the rest. Thread-safe.
 */
final class Seniority {
    private static final long MOST_NANOS_PER_CORE = 600 * MILLISECOND;

    private final Host host;
    private final BusyShare busy;
    private final long cameAt;
    private final AtomicLong usedNanos = new AtomicLong();

    Seniority(Host host, BusyShare busy) {
        this.busy = busy;
        this.host = host;
        this.cameAt = host.nanos();
    }

    void compute(Runnable task) {
        host.compute(busy.counting(task), usedNanos.get() < MOST_NANOS_PER_CORE * host.cores() ? cameAt : host.nanos());
    }

    /** For a job's first turn, which may be all that it needs. */
    void computeFirst(Runnable task) {
        host.computeFirst(busy.counting(task));
    }

    void used(long nanos) {
        usedNanos.addAndGet(nanos);
    }
}
