package dev.tideline.server.queue;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableStatistics;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Pruning;
import java.util.Comparator;

/** A query is as large as its largest scan, and waits only behind others of its size. */
public enum QuerySize {
    /** The key narrows it to one partition of many. */
    LOOKUP,
    SMALL,
    /** Only these need a seat. */
    LARGE;

    private static final long FEW_ROWS = 1_000_000;

    public static QuerySize of(Plan plan, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Filter filter
            when filter.input() instanceof Plan.Scan scan -> of(scan, filter.condition(), snapshot);
            case Plan.Scan scan -> of(scan, Expression.TRUE, snapshot);
            default ->
                plan.inputs().stream()
                        .map(input -> of(input, snapshot))
                        .max(Comparator.naturalOrder())
                        .orElse(LOOKUP);
        };
    }

    private static QuerySize of(Plan.Scan scan, Expression condition, Snapshot snapshot) {
        int all = scan.table().partitions();
        int read = Pruning.partitions(scan, condition).cardinality();
        if (read == 1 && all > 1) {
            return LOOKUP;
        }
        return Bounds.statistics(snapshot, scan).map(TableStatistics::rows).orElse(Long.MAX_VALUE) / all * read
                        <= FEW_ROWS
                ? SMALL
                : LARGE;
    }
}
