package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

/** When to stop waiting for the rest of an input, and start on the part that is there. */
public final class Patience {
    static final long WATCH_INTERVAL = 20 * MILLISECOND;

    /** A query that has stood still this long has idle nodes, so an extra pass delays nothing. */
    private static final long STANDSTILL = 50 * MILLISECOND;

    private static final long LONGEST_STANDSTILL = 400 * MILLISECOND;

    private final Query query;
    private long headStart;

    /** @param onlyAtStandstill otherwise it also runs out when the query has run for long, though ever more seldom */
    public Patience(Query query, boolean onlyAtStandstill) {
        this.query = query;
        this.headStart = onlyAtStandstill ? Long.MAX_VALUE : 2 * SECOND;
    }

    /** After a yes, the input gets a longer head start. */
    public boolean hasRunOut() {
        boolean standstill =
                query.nanosSinceProgress() > Math.min(STANDSTILL + query.ageNanos() / 4, LONGEST_STANDSTILL);
        boolean due = !query.isCongested() && (standstill || query.ageNanos() > headStart);
        if (due) {
            headStart = Math.max(headStart, 4 * query.ageNanos());
        }
        return due;
    }
}
