package dev.tideline.dataflow.execution;

import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.Optional;

/**
 * The node of a plan at which a query that starts over drops the rows that it has sent already: its root, or the input
 * of its last LIMIT, if that has no order and so may choose other rows each time.
 *
 * @param fitsPlan the plan has a point of this kind
 * @param givesSameRows every run gives it the same rows
 */
record ResumePoint(PhysicalNode node, Kind kind, boolean fitsPlan, boolean givesSameRows) {
    enum Kind {
        /** The root's rows come in one total order, so those that were sent are the first so many. */
        IN_ORDER,
        IN_ANY_ORDER,
        BENEATH_LIMIT
    }

    /** @param earlier how an earlier run noted the rows that it sent, if any. Only a point of that kind can drop them. */
    static ResumePoint of(PhysicalPlan plan, Optional<Kind> earlier) {
        PhysicalNode top = plan.root();
        while (top.operation() instanceof Operation.Project) {
            top = top.input();
        }
        boolean endsInLimit = top.operation() instanceof Operation.Limit;
        boolean isSorted = plan.root().isSorted();
        Kind kind = earlier.orElse(
                endsInLimit && !top.isSorted() ? Kind.BENEATH_LIMIT : isSorted ? Kind.IN_ORDER : Kind.IN_ANY_ORDER);
        boolean fitsPlan = switch (kind) {
            case IN_ORDER -> isSorted;
            case IN_ANY_ORDER -> true;
            case BENEATH_LIMIT -> endsInLimit;
        };
        PhysicalNode node = kind == Kind.BENEATH_LIMIT && fitsPlan ? top.input() : plan.root();
        return new ResumePoint(node, kind, fitsPlan, node.subtree().stream().allMatch(ResumePoint::isRepeatable));
    }

    /** The same point, given that some steps choose as they did before. */
    ResumePoint repeating(ChosenRows chosen) {
        List<PhysicalNode> nodes = node.subtree();
        boolean alike =
                chosen.fits(nodes) && nodes.stream().allMatch(each -> isRepeatable(each) || chosen.covers(each));
        return new ResumePoint(node, kind, fitsPlan, alike);
    }

    boolean isRepeatable() {
        return fitsPlan && givesSameRows;
    }

    boolean isOrdered() {
        return kind == Kind.IN_ORDER;
    }

    private static boolean isRepeatable(PhysicalNode node) {
        // It does not matter which are taken of rows without columns.
        boolean areAllAlike = node.columns().isEmpty();
        return switch (node.operation()) {
            case Operation.Limit _ -> node.isSorted() || areAllAlike;
            case Operation.Exchange exchange
            when exchange.to() instanceof Distribution.Ranged ->
                exchange.form().equals(OutputForm.Rows.ALL) || areAllAlike;
            case Operation.Window window -> window.step().isRepeatable();
            default -> true;
        };
    }
}
