package dev.tideline.dataflow.measure;

import dev.tideline.dataflow.protocol.Counts;

/** What has been noted of one step. Times are from the query's start. */
final class StepAccount {
    static final long NEVER = Long.MAX_VALUE;

    final int number;
    /** Null for the plan's top. */
    final StepAccount consumer;

    boolean seen;
    long rows;
    long reusedRows;
    long skippedRows;
    long firstRowAt = NEVER;
    long lastNewsAt;
    long workerNanos;
    long lateNanos;
    int passes;
    Counts attempts = Counts.NONE;

    StepAccount(int number, StepAccount consumer) {
        this.number = number;
        this.consumer = consumer;
    }

    void gave(long more, long now) {
        rows += more;
        firstRowAt = more > 0 ? Math.min(firstRowAt, now) : firstRowAt;
        lastNewsAt = now;
    }
}
