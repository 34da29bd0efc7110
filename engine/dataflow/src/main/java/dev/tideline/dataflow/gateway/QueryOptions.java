package dev.tideline.dataflow.gateway;

import java.time.Duration;

/**
 * A session's settings for one query.
 *
 * @param allBarriers the conventional mode: every exchange waits for all its input
 * @param measured for EXPLAIN ANALYZE
 */
public record QueryOptions(
        boolean allBarriers, boolean hedging, double taskFailureRate, Duration partitionDeadline, boolean measured) {
    public static final QueryOptions DEFAULT = new QueryOptions(false, true, 0, Duration.ofSeconds(30));

    public QueryOptions(boolean allBarriers, boolean hedging, double taskFailureRate, Duration partitionDeadline) {
        this(allBarriers, hedging, taskFailureRate, partitionDeadline, false);
    }
}
