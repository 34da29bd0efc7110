package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

/** When to stop waiting for the rest of an input, and start on the part that is there. */
final class Patience {
    static final long WATCH_INTERVAL = 20 * MILLISECOND;

    /** A query that has stood still this long has idle nodes, so an extra pass delays nothing. */
    private static final long STANDSTILL = 50 * MILLISECOND;

    private static final long LONGEST_STANDSTILL = 400 * MILLISECOND;

    private final Query query;
    private long headStart = 2 * SECOND;

    Patience(Query query) {
        this.query = query;
    }

    /** After a yes, the input gets a longer head start. */
    boolean hasRunOut() {
        boolean standstill =
                query.nanosSinceProgress() > Math.min(STANDSTILL + query.ageNanos() / 4, LONGEST_STANDSTILL);
        boolean due = !query.isCongested() && (standstill || query.ageNanos() > headStart);
        if (due) {
            headStart = Math.max(headStart, 4 * query.ageNanos());
        }
        return due;
    }
}
