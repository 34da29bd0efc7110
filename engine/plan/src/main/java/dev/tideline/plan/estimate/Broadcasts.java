package dev.tideline.plan.estimate;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.plan.Plan;

/**
 * Chooses between broadcasting a join's right side and shuffling both. The search for a join order must foresee what
 * placement will do, or it counts on rows staying in partitions that they leave.
 *
 * @param mostRows the usual limit on a broadcast
 */
public record Broadcasts(int nodes, long mostRows) {
    public static final long USUAL_MOST_ROWS = 500_000;

    /** A broadcast may be this many times the usual limit, where a shuffle would cost still more. */
    private static final int STRETCH = 3;

    /** A shuffled row costs about as much as building this many, while their table stays in the processor's cache. */
    private static final int SHUFFLE_COST = 2;

    /** A text value costs about as much to send as this many numbers. */
    private static final int TEXT_COST = 4;

    /** With the usual limit on rows, a node of 3 GB keeps a broadcast of this volume. */
    private static final int KEPT_VALUES_PER_ROW = 4;

    /** What a value costs to send, in numbers. */
    public static int weight(Type type) {
        return type.layout() == Type.Layout.TEXT ? TEXT_COST : 1;
    }

    /**
     * Whether these rows are best broadcast whatever they are joined to, because the nodes will keep them for the next query.
     * That is so of a whole small table. Among few nodes a shuffle is cheap, and the usual rule holds.
     */
    public boolean areKept(Plan rows, double count, double volume) {
        return nodes > Cells.MOST_DIRECT_HOLDERS
                && count <= (double) mostRows
                && volume <= (double) mostRows * KEPT_VALUES_PER_ROW
                && isWholeTable(rows);
    }

    private static boolean isWholeTable(Plan rows) {
        return rows instanceof Plan.Project project
                ? isWholeTable(project.input())
                : rows instanceof Plan.Scan scan && scan.isStored();
    }

    /**
     * Every node builds the whole of a broadcast, but handles only its share of a shuffle. A volume is the weight of all a side's values.
     *
     * @param mindsWidth whether few rows may be shuffled for being wide
     */
    public boolean shuffleIsBetter(double rightRows, double rightVolume, double leftVolume, boolean mindsWidth) {
        boolean isLarge = rightRows > mostRows / 10.0 || (mindsWidth && rightVolume > mostRows / 2.0);
        int hops = nodes > Cells.MOST_DIRECT_HOLDERS ? 2 : 1;
        double shuffle = hops * (leftVolume + rightVolume) * (rightRows > (double) mostRows ? 1 : SHUFFLE_COST);
        return rightRows > (double) mostRows * STRETCH || (isLarge && rightVolume * nodes > shuffle);
    }
}
