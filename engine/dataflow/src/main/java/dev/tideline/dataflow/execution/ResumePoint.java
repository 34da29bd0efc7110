package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;

/**
 * The node of a plan at which a query that starts over drops the rows that it has sent already: its root, or the input
 * of its last LIMIT, which may choose other rows each time.
 *
 * @param isOrdered its rows come in one total order, so those that were sent are the first so many
 * @param isRepeatable every run gives it the same rows
 */
record ResumePoint(PhysicalNode node, boolean isOrdered, boolean isRepeatable) {
    static ResumePoint of(PhysicalPlan plan) {
        PhysicalNode top = plan.root();
        while (top.operation() instanceof Operation.Project) {
            top = top.input();
        }
        PhysicalNode node = top.operation() instanceof Operation.Limit ? top.input() : plan.root();
        return new ResumePoint(node, isOrdered(node), node.subtree().stream().allMatch(ResumePoint::isRepeatable));
    }

    private static boolean isOrdered(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Sort _ -> true;
            case Operation.Project _, Operation.Filter _, Operation.Limit _, Operation.Barrier _ ->
                isOrdered(node.input());
            default -> false;
        };
    }

    private static boolean isRepeatable(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Limit _ -> isOrdered(node.input());
            case Operation.Window window -> window.step().isRepeatable();
            default -> true;
        };
    }
}
