package dev.tideline.server.queue;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Pruning;

/** Tells the queries that need a seat from those that should never wait behind them. */
public final class QuerySize {
    private static final long FEW_ROWS = 1_000_000;

    private QuerySize() {}

    /** Whether each scan is of few rows, or is narrowed by its key to few rows or a single partition. */
    public static boolean isSmall(Plan plan, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Filter filter
            when filter.input() instanceof Plan.Scan scan -> isSmall(scan, filter.condition(), snapshot);
            case Plan.Scan scan -> isSmall(scan, Expression.TRUE, snapshot);
            default -> plan.inputs().stream().allMatch(input -> isSmall(input, snapshot));
        };
    }

    private static boolean isSmall(Plan.Scan scan, Expression condition, Snapshot snapshot) {
        TableSnapshot table = snapshot.tables().get(scan.table().name());
        if (table.rows() <= FEW_ROWS) {
            return true;
        }
        int partitions = Pruning.partitions(scan, condition).cardinality();
        return partitions == 1 && table.table().partitions() > 1
                || table.rows() / table.table().partitions() * partitions <= FEW_ROWS;
    }
}
