package dev.tideline.server.queue;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableStatistics;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Pruning;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;

/** A query is as large as its largest scan, and waits only behind others of its size. */
public enum QuerySize {
    /** The key narrows it to one partition of many. */
    LOOKUP,
    SMALL,
    /** Only these need a seat. */
    LARGE;

    private static final long FEW_ROWS = 1_000_000;

    /** Does not recurse, since it runs on a session's small stack, and a chain of unions is deep. */
    public static QuerySize of(Plan plan, Snapshot snapshot) {
        EnumSet<QuerySize> sizes = EnumSet.of(LOOKUP);
        Deque<Plan> steps = new ArrayDeque<>(List.of(plan));
        while (!steps.isEmpty()) {
            switch (steps.pop()) {
                case Plan.Filter filter
                when filter.input() instanceof Plan.Scan scan -> sizes.add(of(scan, filter.condition(), snapshot));
                case Plan.Scan scan -> sizes.add(of(scan, Expression.TRUE, snapshot));
                case Plan other -> other.inputs().forEach(steps::push);
            }
        }
        return Collections.max(sizes);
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
