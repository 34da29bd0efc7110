package dev.tideline.plan.check;

import dev.tideline.plan.physical.PhysicalNode;

/** Ends a walk over a physical plan at the first node that the checker cannot confirm. */
final class Objection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Objection(String reason) {
        super(reason, null, false, false);
    }

    /** @param need completes a sentence that begins with the node's operation and "must" */
    static void require(boolean holds, PhysicalNode node, String need) {
        if (!holds) {
            throw new Objection(node.operation().getClass().getSimpleName() + " must " + need);
        }
    }
}
