package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.source.ScanInput;

/** The most that a plan's nodes could give, however wrong its estimates are. It may be infinite. */
record SizeBounds(PhysicalPlan plan) {
    double mostBytes(PhysicalNode node) {
        return mostRows(node) * Math.max(1, new RowWidths(plan).of(node));
    }

    private double mostRows(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ ->
                plan.scans().get(node.id()) instanceof ScanInput input ? input.rows() : Double.POSITIVE_INFINITY;
            case Operation.Values(var values) -> values.rows().size();
            case Operation.Best _ -> 1;
            case Operation.Limit(var limit) -> Math.min(limit.count(), mostRows(node.input()));
            case Operation.Sort sort -> Math.min(sort.step().limit(), mostRows(node.input()));
            case Operation.Aggregate grouping -> grouping.step().keys().isEmpty() ? 1 : mostRows(node.input());
            case Operation.Join(var join, var _)
            when join.kind().keepsRightColumns() ->
                (mostRows(node.input()) + 1) * (mostRows(node.inputs().getLast()) + 1);
            case Operation.Union _, Operation.CoLocatedUnion _ ->
                node.inputs().stream().mapToDouble(this::mostRows).sum();
            case Operation.Join _,
                    Operation.SetOperation _,
                    Operation.Filter _,
                    Operation.Project _,
                    Operation.Window _,
                    Operation.Barrier _,
                    Operation.Exchange _ -> mostRows(node.input());
            default -> Double.POSITIVE_INFINITY;
        };
    }
}
