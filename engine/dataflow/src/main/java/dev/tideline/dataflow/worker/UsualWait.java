package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

/** For how long the median query has lately waited in line for this node's cores. Any thread may ask. */
final class UsualWait {
    /** About what it takes to have work done elsewhere. */
    private static final long LEAST_PATIENCE = 15 * MILLISECOND;

    private static final int TIMES_USUAL = 2;
    private static final int PART_PER_QUERY = 8;

    private volatile long nanos = MILLISECOND;

    /** Call on the control thread, as a query ends. */
    void note(long waitedNanos) {
        long usual = nanos;
        nanos = waitedNanos > usual
                ? usual + usual / PART_PER_QUERY
                : Math.max(MILLISECOND, usual - usual / (PART_PER_QUERY + 1));
    }

    /** After a wait so long, the other nodes have probably finished. In a crowd they have lines of their own. */
    long patienceNanos() {
        return Math.max(LEAST_PATIENCE, TIMES_USUAL * nanos);
    }
}
