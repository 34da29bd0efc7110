package dev.tideline.operators.group;

/**
 * Tells when merging rows before a shuffle has stopped paying. A table that has left the processor's cache costs about as much
 * for each row as shuffling the row does, so it must at least halve them, or be about to.
 */
final class MergeRate {
    private static final int FIRST_LOOK_ROWS = 1 << 13;

    /** Up to this size a table is cheap, however little it merges. */
    private static final int CACHED_GROUPS = 1 << 14;

    private static final double GOOD_SHARE = 0.5;

    /**
     * If keys are equally likely, the share of rows that find their group doubles whenever the rows do. At this share and pace
     * the keys are so few that a piece will have several rows for each. With a long tail of rare keys, the share creeps.
     */
    private static final double PROMISING_RISE = 0.03;

    private static final double PROMISING_FACTOR = 1.4;

    /** With no repeat among so many rows, equally likely keys must number about a million. */
    private static final int ROWS_WITHOUT_REPEATS = 1 << 11;

    private final boolean hasDearKeys;
    private long rows;
    private long rowsAtLook;
    private int groupsAtLook;
    private double lastShare;

    /** @param hasDearKeys whether even a small table costs more than shuffling, as with several texts */
    MergeRate(boolean hasDearKeys) {
        this.hasDearKeys = hasDearKeys;
    }

    /** Notes some more rows, and the number of groups after them. It looks whenever the rows have doubled. */
    boolean isPoor(int moreRows, int groups) {
        rows += moreRows;
        if (hasDearKeys && groups == rows && rows >= ROWS_WITHOUT_REPEATS) {
            return true;
        }
        if (rows < Math.max(FIRST_LOOK_ROWS, 2 * rowsAtLook)) {
            return false;
        }
        double share = 1 - (double) (groups - groupsAtLook) / (rows - rowsAtLook);
        boolean promising = share >= Math.max(lastShare + PROMISING_RISE, lastShare * PROMISING_FACTOR);
        rowsAtLook = rows;
        groupsAtLook = groups;
        lastShare = share;
        return groups > CACHED_GROUPS && share < GOOD_SHARE && !promising;
    }
}
