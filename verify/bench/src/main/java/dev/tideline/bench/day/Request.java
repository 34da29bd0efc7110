package dev.tideline.bench.day;

import dev.tideline.bench.oracle.Queries;
import dev.tideline.bench.oracle.Query;

/**
 * A query or a commit.
 *
 * @param number what the query is drawn from, or the commit's first row
 * @param rows in a commit
 */
record Request(Traffic traffic, long number, int rows) {
    boolean isCommit() {
        return traffic == Traffic.COMMIT;
    }

    Query query(Queries queries) {
        return switch (traffic) {
            case AD_HOC -> queries.adHoc(number);
            case DASHBOARD -> queries.dashboard(number);
            case LOOKUP -> queries.lookup(number);
            case AUDIT -> Queries.audit();
            case COMMIT -> throw new IllegalStateException("A commit is not a query.");
        };
    }
}
