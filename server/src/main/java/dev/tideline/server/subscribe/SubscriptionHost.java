package dev.tideline.server.subscribe;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.CommitRange;
import dev.tideline.server.session.Rows;
import java.util.Optional;

/** What a {@link Subscription} needs of its session's gateway. */
public interface SubscriptionHost {
    /** Starts a plan over a range's snapshot, as one of the user's queries. */
    Rows start(Plan plan, CommitRange range);

    /** Fails unless, in this state, the user may still run the query and it still means the same. */
    void requireUnchanged(CatalogState state);

    /** For system.queries. Fails if CANCEL QUERY has named it. */
    void report(long commit, long rows);

    /** Called once: with the failure, or with none if its LIMIT was reached. */
    void ended(Optional<Throwable> failure);
}
