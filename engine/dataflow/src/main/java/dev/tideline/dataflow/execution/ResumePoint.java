package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;

/**
 * The node of a plan at which a query that starts over drops the rows that it has sent already: its root, or the input
 * of its last LIMIT, if that has no order and so may choose other rows each time.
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
        PhysicalNode node = top.operation() instanceof Operation.Limit && !top.isSorted() ? top.input() : plan.root();
        return new ResumePoint(node, node.isSorted(), node.subtree().stream().allMatch(ResumePoint::isRepeatable));
    }

    private static boolean isRepeatable(PhysicalNode node) {
        return switch (node.operation()) {
            // Rows without columns are all alike, so it does not matter which are taken.
            case Operation.Limit _ -> node.isSorted() || node.columns().isEmpty();
            case Operation.Exchange exchange
            when exchange.to() instanceof Distribution.Ranged -> exchange.form().equals(OutputForm.Rows.ALL);
            case Operation.Window window -> window.step().isRepeatable();
            default -> true;
        };
    }
}
