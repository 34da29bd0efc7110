package dev.tideline.dataflow.gateway;

import java.time.Duration;

/**
 * A session's settings for one query.
 *
 * @param allBarriers the conventional mode: every exchange waits for all its input
 */
public record QueryOptions(boolean allBarriers, boolean hedging, double taskFailureRate, Duration partitionDeadline) {
    public static final QueryOptions DEFAULT = new QueryOptions(false, true, 0, Duration.ofSeconds(30));
}
