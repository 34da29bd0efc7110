package dev.tideline.dataflow.host;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.table.Cells;

/**
 * How finely work is coordinated. Among many nodes some are always pausing, a second attempt takes more hops, and a relay's
 * messages are what a short query waits for. So a cluster of several cells is more patient, and says less.
 *
 * @param slackNanos added to every wait after which a node is suspected
 * @param portionNanos the least work that is worth another assignment
 * @param reportNanos the least time between a relay's reports
 * @param earlyNanos the least time between a worker's pieces of early rows, after its first
 */
public record Tempo(long slackNanos, long portionNanos, long reportNanos, long earlyNanos) {
    private static final Tempo ONE_CELL = new Tempo(0, 2 * MILLISECOND, 8 * MILLISECOND, 4 * MILLISECOND);
    private static final Tempo MANY_CELLS =
            new Tempo(15 * MILLISECOND, 8 * MILLISECOND, 12 * MILLISECOND, 16 * MILLISECOND);

    public static Tempo of(Host host) {
        return Cells.count(host.nodeCount()) > 1 ? MANY_CELLS : ONE_CELL;
    }
}
