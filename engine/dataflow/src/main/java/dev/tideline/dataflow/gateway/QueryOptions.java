package dev.tideline.dataflow.gateway;

import dev.tideline.columns.table.Table;
import dev.tideline.plan.estimate.Samples;
import dev.tideline.plan.physical.FileAccess;
import java.time.Duration;
import java.util.Optional;

/**
 * A session's settings for one query.
 *
 * @param allBarriers the conventional mode: every exchange waits for all its input
 * @param measured for EXPLAIN ANALYZE
 * @param target where workers may store the rows, if they are many
 * @param watched someone may ask for its {@linkplain RunningQuery#outlook outlook}
 * @param reuse workers may keep partial states, and use those that earlier queries left
 */
public record QueryOptions(
        boolean allBarriers,
        boolean hedging,
        double taskFailureRate,
        Duration partitionDeadline,
        boolean measured,
        Optional<Target> target,
        boolean watched,
        boolean reuse,
        Samples samples) {

    /** A table whose columns the rows have, and the open upload under which to store them, or else the folder to which they go. */
    public record Target(Table table, long upload, Optional<FileAccess.Folder> folder) {
        public Target(Table table, long upload) {
            this(table, upload, Optional.empty());
        }
    }

    public static final QueryOptions DEFAULT = new QueryOptions(false, true, 0, Duration.ofSeconds(30));

    public QueryOptions(
            boolean allBarriers,
            boolean hedging,
            double taskFailureRate,
            Duration partitionDeadline,
            boolean measured,
            Optional<Target> target,
            boolean watched,
            boolean reuse) {
        this(allBarriers, hedging, taskFailureRate, partitionDeadline, measured, target, watched, reuse, Samples.NONE);
    }

    public QueryOptions plannedBy(Samples others) {
        return new QueryOptions(
                allBarriers, hedging, taskFailureRate, partitionDeadline, measured, target, watched, reuse, others);
    }

    public QueryOptions(
            boolean allBarriers,
            boolean hedging,
            double taskFailureRate,
            Duration partitionDeadline,
            boolean measured) {
        this(allBarriers, hedging, taskFailureRate, partitionDeadline, measured, Optional.empty(), false, true);
    }

    public QueryOptions(boolean allBarriers, boolean hedging, double taskFailureRate, Duration partitionDeadline) {
        this(allBarriers, hedging, taskFailureRate, partitionDeadline, false);
    }
}
