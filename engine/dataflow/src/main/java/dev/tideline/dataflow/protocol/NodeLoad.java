package dev.tideline.dataflow.protocol;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import java.util.Optional;

/**
 * How busy a node says that it is. One that is steady and has time to spare says nothing.
 *
 * @param queries those that have tasks waiting or running there. On a busy node among many cells, also those that lately had, and have not
 *     ended: a query there spends most of its time waiting for other nodes
 * @param lagNanos how late its control thread runs
 * @param usualLagNanos likewise, over several seconds. Zero in a cluster of one cell
 */
public record NodeLoad(int queries, long lagNanos, long usualLagNanos) {
    public static final NodeLoad NONE = new NodeLoad(0, 0);
    public static final long SPARE_LAG = 5 * MILLISECOND;

    /** With more queries at work, a core that one of them leaves idle is used by another. */
    private static final int SPARE_QUERIES = 3;

    public NodeLoad(int queries, long lagNanos) {
        this(queries, lagNanos, 0);
    }

    public static boolean isCrowd(int queries) {
        return queries > SPARE_QUERIES;
    }

    public boolean isLight() {
        return !isCrowd(queries) && lagNanos <= SPARE_LAG;
    }

    public Optional<NodeLoad> unlessLight() {
        return isLight() && usualLagNanos < MILLISECOND ? Optional.empty() : Optional.of(this);
    }
}
