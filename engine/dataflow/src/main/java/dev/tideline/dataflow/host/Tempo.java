package dev.tideline.dataflow.host;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.table.Cells;

/**
 * How finely work is coordinated. Among many nodes some are always pausing, a second attempt takes more hops, and a relay's
 * messages are what a short query waits for. So a cluster of several cells is more patient, and says less. In a crowd every
 * message takes its time from another query, and it says less still. journal/decisions/coordination/coordination-on-200-machines.md has the trials.
 */
public enum Tempo {
    ONE_CELL(0, 2, 8, 4, 30, 0),
    MANY_CELLS(15, 8, 16, 32, 100, 300),
    CROWDED(60, 100, 100, 64, 500, 4000);

    private final long slackNanos;
    private final long portionNanos;
    private final long reportNanos;
    private final long earlyNanos;
    private final long rideNanos;
    private final long longestUnjudgedNanos;

    Tempo(int slackMillis, int portionMillis, int reportMillis, int earlyMillis, int rideMillis, int unjudgedMillis) {
        this.longestUnjudgedNanos = unjudgedMillis * MILLISECOND;
        this.rideNanos = rideMillis * MILLISECOND;
        this.slackNanos = slackMillis * MILLISECOND;
        this.portionNanos = portionMillis * MILLISECOND;
        this.reportNanos = reportMillis * MILLISECOND;
        this.earlyNanos = earlyMillis * MILLISECOND;
    }

    public static Tempo of(Host host, boolean isCrowded) {
        if (Cells.count(host.nodeCount()) == 1) {
            return ONE_CELL;
        }
        long crowd = Lab.knob("crowd", 0);
        return crowd == 2 || (isCrowded && crowd == 0) ? CROWDED : MANY_CELLS;
    }

    /** Added to every wait after which a node is suspected. */
    public long slackNanos() {
        return slackNanos;
    }

    /** The least time that a portion should take, waiting included, to be worth its messages. */
    public long portionNanos() {
        return portionNanos;
    }

    /** The least time between a relay's reports. */
    public long reportNanos() {
        return this == MANY_CELLS ? Lab.knob("report", 16) * MILLISECOND : reportNanos;
    }

    /** The least time between a worker's pieces of early rows, after its first. */
    public long earlyNanos() {
        return earlyNanos;
    }

    /** The longest that news which nobody awaits is kept, so that it may ride with another message. */
    public long rideNanos() {
        return rideNanos;
    }

    /** Likewise for the news that a query is over. Among many cells, a relay has work for a node only about twice a second. */
    public long closingRideNanos() {
        return this == MANY_CELLS ? 3 * rideNanos : rideNanos;
    }

    /** Until most of a job's nodes have finished, or it is this old, none is pinged, hedged or asked for its splits. */
    public long longestUnjudgedNanos() {
        return longestUnjudgedNanos;
    }

    /** For how long a holder may leave a question unanswered. Among many cells, every shuffle catches some in a collection. */
    public long holderPatienceNanos() {
        return (this == ONE_CELL ? 5 : 35) * MILLISECOND + slackNanos;
    }

    /** Between the questions to a suspect. Among many cells, hundreds of nodes may be asking the same one. */
    public long probeNanos() {
        return (this == ONE_CELL ? 20 : 400) * MILLISECOND;
    }

    /** The least time between a coordinator's looks at its nodes. */
    public long tickNanos() {
        return Math.max(2 * MILLISECOND, slackNanos / 3);
    }
}
