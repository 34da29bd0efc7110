package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;

/** For what part of the last moments some task had a core of this node, or was in line for one. Thread-safe. */
final class BusyShare {
    private static final double MEMORY = 500 * MILLISECOND;

    private final Host host;

    // Guarded by this.
    private int turns;
    private double share;
    private long asOf;

    BusyShare(Host host) {
        this.host = host;
        this.asOf = host.nanos();
    }

    /** Counts a turn from now until it has run. A cluster of one cell has no use for that. */
    Runnable counting(Runnable turn) {
        if (Cells.count(host.nodeCount()) == 1) {
            return turn;
        }
        count(1);
        return () -> {
            try {
                turn.run();
            } finally {
                count(-1);
            }
        };
    }

    /** From 0 to 1. */
    synchronized double share() {
        count(0);
        return share;
    }

    private synchronized void count(int moreTurns) {
        long now = host.nanos();
        share += (Math.min(turns, 1) - share) * Math.min(1, (double) (now - asOf) / MEMORY);
        asOf = now;
        turns += moreTurns;
    }
}
