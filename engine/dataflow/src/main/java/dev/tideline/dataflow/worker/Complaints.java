package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Setback;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells a job's scheduler of the holders that keep this node's reducers waiting. The older a query is, the longer its
 * scheduler bears with a holder, and so the less often it needs to be told. Lives on the control thread.
 */
final class Complaints {
    private static final long LEAST_STARVATION = 4 * MILLISECOND;

    private final JobId job;
    private final LongSupplier queryAgeNanos;
    private final Consumer<Message.ToCoordinator> scheduler;

    /** By piece, the query's age when it was last reported late. */
    private final Map<Long, Long> reportedAt = new HashMap<>();

    /** Likewise by holder, for cut links. */
    private final Map<Integer, Long> cutReportedAt = new HashMap<>();

    private final Map<Integer, Long> unreportedStarvation = new HashMap<>();

    Complaints(JobId job, LongSupplier queryAgeNanos, Consumer<Message.ToCoordinator> scheduler) {
        this.job = job;
        this.queryAgeNanos = queryAgeNanos;
        this.scheduler = scheduler;
    }

    /** News is sent at once. But split after split waits for the same pieces, and that need not be said for each. */
    void stalled(List<Long> pieces, boolean gone) {
        long age = queryAgeNanos.getAsLong();
        long gap = gap();
        if (gone || pieces.stream().anyMatch(piece -> age - reportedAt.getOrDefault(piece, -gap) >= gap)) {
            pieces.forEach(piece -> reportedAt.put(piece, age));
            scheduler.accept(new Message.Stalled(job, pieces, gone));
        }
    }

    /** Every fetch that waits for these holders says so often, and one word for all of them will do. */
    void cutOff(Setback.Unreached cut) {
        long age = queryAgeNanos.getAsLong();
        if (cut.holders().stream().anyMatch(holder -> age - cutReportedAt.getOrDefault(holder, -SECOND) >= SECOND)) {
            cut.holders().forEach(holder -> cutReportedAt.put(holder, age));
            scheduler.accept(new Message.SetBack(job, cut));
        }
    }

    void starved(int holder, long nanos) {
        if (unreportedStarvation.merge(holder, nanos, Long::sum) >= Math.max(LEAST_STARVATION, gap())) {
            scheduler.accept(new Message.Starved(job, holder, unreportedStarvation.remove(holder)));
        }
    }

    private long gap() {
        return NodeHealth.calmInterval(queryAgeNanos.getAsLong());
    }
}
