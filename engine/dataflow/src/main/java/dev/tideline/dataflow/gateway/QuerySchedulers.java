package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.dataflow.schedule.StageScheduler;
import java.util.ArrayList;
import java.util.List;

/** The schedulers of a query's running jobs. Lives on the control thread. */
final class QuerySchedulers {
    private final QueryId id;
    private final JobRegistry jobRegistry;
    private final List<StageScheduler> coordinators = new ArrayList<>();

    QuerySchedulers(QueryId id, JobRegistry jobRegistry) {
        this.id = id;
        this.jobRegistry = jobRegistry;
    }

    StageScheduler coordinate(Job job, List<Split> splits, StageScheduler.Client client) {
        return coordinate(job, Outbox.JOBS.encode(job), SplitSource.of(splits), client);
    }

    /** Likewise for a job that has been encoded already. */
    StageScheduler coordinate(Job job, byte[] definition, SplitSource splits, StageScheduler.Client client) {
        StageScheduler coordinator = jobRegistry.coordinate(id, job, definition, splits, client);
        coordinators.add(coordinator);
        return coordinator;
    }

    /** Lets go of a coordinator that has stopped. */
    void forget(StageScheduler coordinator) {
        coordinators.remove(coordinator);
    }

    long oldestAttemptNanos() {
        return coordinators.stream()
                .mapToLong(StageScheduler::oldestAttemptNanos)
                .max()
                .orElse(0);
    }

    void tellRelaysWhoIsUnfit() {
        List.copyOf(coordinators).forEach(StageScheduler::rerouted);
    }

    void stop() {
        List.copyOf(coordinators).forEach(StageScheduler::stop);
    }
}
