package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.host.Durations;
import java.util.OptionalLong;

/** The partition deadline across the runs of one query, so that starting over does not begin it again. Control thread only. */
final class CarriedDeadline {
    /** A fresh run needs a moment to find out what it cannot reach. */
    private static final long LEAST_WAIT = Durations.SECOND;

    private OptionalLong dueAt = OptionalLong.empty();

    /** A job has given up on a partition. The error may wait for more rows, and the query start over meanwhile. */
    void missed(Query run) {
        dueAt = OptionalLong.of(run.nanos());
    }

    /** Call while the jobs of a run that gives way are still there. */
    void suspend(Query run) {
        long waited = run.jobs().outOfReachNanos(run.id());
        long deadline = Math.min(run.options().partitionDeadline().toNanos(), Long.MAX_VALUE / 4);
        long due = run.nanos() + deadline - waited;
        if (waited > 0) {
            dueAt = OptionalLong.of(Math.min(due, dueAt.orElse(due)));
        }
    }

    void resume(Query run) {
        dueAt.ifPresent(due -> run.decideAfter(Math.max(LEAST_WAIT, due - run.nanos()), () -> {
            dueAt = OptionalLong.empty();
            run.jobs().giveUpIfOutOfReach(run.id());
        }));
    }
}
