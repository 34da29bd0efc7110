package dev.tideline.plan.certify;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Follows a table's partition key up a plan, for as long as rows stay in their partition. */
public final class PartitionKeys {
    private PartitionKeys() {}

    /**
     * The output columns that hold the partition key, in its order. Empty unless the plan is only
     * filters, projections, and windows and mergeable groupings by that key, over one scan.
     */
    public static Optional<List<Integer>> of(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan
            when !scan.table().partitionKey().isEmpty() -> find(scan.table().partitionKey(), scan.ordinals());
            case Plan.Filter filter -> of(filter.input());
            case Plan.Project project -> of(project.input()).flatMap(key -> find(key, copiedColumns(project)));
            case Plan.Grouped grouped
            when grouped.unmergeable().isEmpty() -> of(grouped.input()).flatMap(key -> find(key, grouped.keys()));
            case Plan.Window window -> of(window.input()).filter(window.partition()::containsAll);
            default -> Optional.empty();
        };
    }

    private static List<Integer> copiedColumns(Plan.Project project) {
        List<Integer> copied = new ArrayList<>();
        for (Expression expression : project.expressions()) {
            copied.add(expression instanceof Reference reference ? reference.column() : -1);
        }
        return copied;
    }

    private static Optional<List<Integer>> find(List<Integer> key, List<Integer> among) {
        List<Integer> positions = new ArrayList<>();
        for (Integer column : key) {
            positions.add(among.indexOf(column));
        }
        return positions.contains(-1) ? Optional.empty() : Optional.of(positions);
    }
}
