package dev.tideline.server.gateway;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.RunningQuery;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Holds a query to its user's {@code max_statement_timeout} while no statement's clock runs. A cursor's query goes on
 * between its FETCHes. Time in which it only waits for its client does not count.
 */
final class WorkingTime {
    private static final Duration STEP = Duration.ofMillis(500);

    private final RunningQuery query;
    private Duration left;
    private long processorNanos;

    private WorkingTime(RunningQuery query, Duration most) {
        this.query = query;
        this.left = most;
    }

    /** Zero is no limit. */
    static RunningQuery limit(RunningQuery query, Duration most) {
        if (most.isPositive()) {
            new WorkingTime(query, most).lookLater();
        }
        return query;
    }

    private void lookLater() {
        Future<?> _ = ForkJoinPool.commonPool().schedule(this::look, STEP.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void look() {
        long before = processorNanos;
        processorNanos = query.counts().processorNanos();
        if (!query.isReady() || processorNanos > before) {
            left = left.minus(STEP);
        }
        if (left.isNegative()) {
            query.cancel(new SqlException(SqlState.CANCELLED, "canceling statement due to max_statement_timeout"));
        } else if (!query.isOver()) {
            lookLater();
        }
    }
}
