package dev.tideline.catalog.state;

/**
 * When a table lost rows, by the catalog's clock. Nodes whose snapshots are from before revision 11 know less than others, so
 * no rule of the log may go by it.
 *
 * @param latestMillis it has lost none after this
 * @param emptiedMillis it has no row from before this
 */
record RowLosses(long latestMillis, long emptiedMillis) {
    private static final long NEVER = -1;
    static final RowLosses NONE = new RowLosses(NEVER, NEVER);

    static RowLosses unknownUntil(long clockMillis) {
        return new RowLosses(clockMillis, NEVER);
    }

    RowLosses plus(long clockMillis, boolean leavesNoRows) {
        return new RowLosses(clockMillis, leavesNoRows ? clockMillis : emptiedMillis);
    }
}
