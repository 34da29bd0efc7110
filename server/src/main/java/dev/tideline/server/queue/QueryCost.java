package dev.tideline.server.queue;

import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.table.TableStatistics;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Pruning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * What a query is expected to cost the cluster, before it has run.
 *
 * @param processorMicros on all nodes together. Queries are only compared by it, so it need not be right within a factor of two
 */
public record QueryCost(QuerySize size, long processorMicros) {
    private static final long FEW_ROWS = 1_000_000;

    /** A scan of more goes through relays to every cell, and its messages cost more than its rows. */
    private static final int FEW_PARTITIONS = 32;

    private static final int ROWS_PER_MICRO = 100;
    private static final int TEXT_BYTES_PER_MICRO = 1000;
    private static final int MICROS_PER_PARTITION = 100;
    private static final long MAX_MICROS = 1L << 50;
    private static final QueryCost LEAST = new QueryCost(QuerySize.LOOKUP, 1000);

    public static QueryCost of(Plan plan, Snapshot snapshot, int nodeCount) {
        return of(plan, snapshot, nodeCount, true);
    }

    /** As if only a partition key ruled any segment out. It looks at none. */
    public static QueryCost atMost(Plan plan, Snapshot snapshot, int nodeCount) {
        return of(plan, snapshot, nodeCount, false);
    }

    /** Does not recurse, since it runs on a session's small stack, and a chain of unions is deep. */
    private static QueryCost of(Plan plan, Snapshot snapshot, int nodeCount, boolean prunes) {
        QueryCost scans = LEAST;
        boolean mayShuffle = false;
        Deque<Plan> steps = new ArrayDeque<>(List.of(plan));
        while (!steps.isEmpty()) {
            switch (steps.pop()) {
                case Plan.Filter(Plan.Scan scan, Expression condition) ->
                    scans = scans.plus(ofScan(scan, condition, snapshot, nodeCount, prunes));
                case Plan.Scan scan -> scans = scans.plus(ofScan(scan, Expression.TRUE, snapshot, nodeCount, prunes));
                case Plan other -> {
                    mayShuffle |= mayShuffle(other);
                    other.inputs().forEach(steps::push);
                }
            }
        }
        return mayShuffle ? scans.plus(scans) : scans;
    }

    private static boolean mayShuffle(Plan step) {
        return switch (step) {
            case Plan.Grouped groups -> !groups.keys().isEmpty();
            case Plan.Join _, Plan.Window _, Plan.Sort _, Plan.SetOperation _, Plan.Recursion _ -> true;
            case Plan.Leaf _, Plan.Filter _, Plan.Project _, Plan.Unnest _, Plan.Limit _, Plan.Union _ -> false;
        };
    }

    private static QueryCost ofScan(
            Plan.Scan scan, Expression condition, Snapshot snapshot, int nodeCount, boolean prunes) {
        int partitions = Pruning.partitions(scan, condition).cardinality();
        if (partitions == 1 && scan.table().partitions() > 1) {
            return LEAST;
        }
        long rows;
        long textMicros = 0;
        Optional<TableSnapshot> table = Bounds.table(snapshot, scan);
        if (table.isPresent() && prunes) {
            SegmentList segments = Pruning.segments(table.get(), scan, condition);
            rows = segments.rows();
            partitions = Math.min(partitions, segments.slices().size());
            textMicros = textMicros(scan, table.get(), rows);
        } else {
            rows = Bounds.statistics(snapshot, scan).map(TableStatistics::rows).orElse(Long.MAX_VALUE);
        }
        return ofRows(rows, partitions, nodeCount).plus(new QueryCost(QuerySize.LOOKUP, textMicros));
    }

    /** By rows alone, a search of long texts would pass for a dashboard over the same days. */
    private static long textMicros(Plan.Scan scan, TableStatistics table, long rows) {
        double bytes = scan.ordinals().stream()
                .filter(ordinal -> ordinal < scan.table().columns().size())
                .mapToLong(ordinal -> table.statistics(ordinal).textBytes())
                .sum();
        return (long) (bytes * rows / Math.max(1, table.rows()) / TEXT_BYTES_PER_MICRO);
    }

    static QueryCost ofRows(long rows, int partitions, int nodeCount) {
        boolean isLarge = rows > FEW_ROWS || (partitions > FEW_PARTITIONS && Cells.count(nodeCount) > 1);
        return new QueryCost(
                isLarge ? QuerySize.LARGE : QuerySize.SMALL,
                rows / ROWS_PER_MICRO + (long) partitions * MICROS_PER_PARTITION);
    }

    private QueryCost plus(QueryCost other) {
        return new QueryCost(
                size.compareTo(other.size) > 0 ? size : other.size,
                Math.min(MAX_MICROS, processorMicros + other.processorMicros));
    }
}
