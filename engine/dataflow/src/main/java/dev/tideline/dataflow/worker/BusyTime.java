package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.function.LongSupplier;

/** How many queries have tasks on this node, and for what part of the last moments any had. Thread-safe. */
final class BusyTime {
    private static final double MEMORY = 500 * MILLISECOND;

    private final LongSupplier clock;

    // Guarded by this.
    private int queries;
    private double share;
    private long asOf;

    BusyTime(LongSupplier clock) {
        this.clock = clock;
        this.asOf = clock.getAsLong();
    }

    synchronized void count(int moreQueries) {
        catchUp();
        queries += moreQueries;
    }

    synchronized int queries() {
        return queries;
    }

    /** From 0 to 1. */
    synchronized double share() {
        catchUp();
        return share;
    }

    private void catchUp() {
        long now = clock.getAsLong();
        share += (Math.min(queries, 1) - share) * Math.min(1, (double) (now - asOf) / MEMORY);
        asOf = now;
    }
}
