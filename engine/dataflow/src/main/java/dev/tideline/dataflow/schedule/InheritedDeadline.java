package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Outage;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * A relay has waited for a partition, and given up. This node tries too, since the relay may be cut off, but waits only for
 * the rest of the deadline. Any other outage, or a later one of the same holders, has a deadline of its own.
 */
final class InheritedDeadline {
    /** Time for a holder that is wrongly taken to be down to answer. */
    private static final long LEAST_WAIT = SECOND;

    private final JobRegistry jobs;
    private final QueryId query;
    private final Outage outage;
    private final long inheritedAt;
    private final List<Long> heardThen;

    InheritedDeadline(JobRegistry jobs, QueryId query, Outage outage) {
        this.jobs = jobs;
        this.query = query;
        this.outage = outage;
        this.inheritedAt = jobs.host().nanos();
        this.heardThen = heard();
    }

    void watchWhile(BooleanSupplier isStillTried) {
        jobs.post().decideAfter(LEAST_WAIT / 4, query, () -> {
            if (!isStillTried.getAsBoolean() || !heard().equals(heardThen)) {
                return;
            }
            if (jobs.host().nanos() - inheritedAt >= outage.leftNanos()) {
                jobs.outOfReachNanos(query).forEach((holders, waited) -> {
                    if (waited >= LEAST_WAIT && isTheSameOutage(holders)) {
                        jobs.giveUpIfOutOfReach(query, holders);
                    }
                });
            }
            watchWhile(isStillTried);
        });
    }

    /** This node may know of more copies than the relay did. */
    private boolean isTheSameOutage(Set<Integer> holders) {
        return holders.containsAll(outage.holders())
                && holders.stream().filter(jobs.health()::isDown).allMatch(outage.silent()::contains);
    }

    private List<Long> heard() {
        return outage.silent().stream().map(jobs.health()::messagesHeard).toList();
    }
}
