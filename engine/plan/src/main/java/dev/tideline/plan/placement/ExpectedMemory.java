package dev.tideline.plan.placement;

import dev.tideline.columns.Column;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;

/**
 * A guess at what a query would hold on each node, if nothing spilled. It counts only what grows with the data and stays
 * for long: shuffled rows, the piles of key ranges, and a recursion's indexes. Only speed may depend on it.
 */
public final class ExpectedMemory {
    /** What a hash table adds to each row. */
    private static final int INDEX_BYTES = 24;

    private final int nodes;

    private ExpectedMemory(int nodes) {
        this.nodes = Math.max(1, nodes);
    }

    public static long bytesPerNode(PhysicalPlan plan, int nodes) {
        ExpectedMemory memory = new ExpectedMemory(nodes);
        return (long) (memory.beneath(plan.root(), plan.root().origin().rows()) / memory.nodes);
    }

    /** @param survivors the rows left by the nearest grouping or filter above */
    private double beneath(PhysicalNode node, double survivors) {
        boolean reduces = switch (node.operation()) {
            case Operation.Aggregate _, Operation.KeysSoFar _, Operation.Filter _ -> true;
            default -> false;
        };
        double bytes = heldBy(node, survivors);
        for (PhysicalNode input : node.inputs()) {
            bytes += beneath(input, reduces ? node.origin().rows() : survivors);
        }
        return bytes;
    }

    private double heldBy(PhysicalNode node, double survivors) {
        double rows = node.origin().rows();
        return switch (node.operation()) {
            case Operation.Exchange exchange
            when exchange.to() instanceof Distribution.Hashed || exchange.to() instanceof Distribution.Ranged -> {
                // Where workers merge their rows first, each may still be left with every survivor.
                double most = exchange.form() instanceof OutputForm.Rows(long limit) ? limit : survivors * nodes;
                yield Math.min(rows, most) * rowBytes(node);
            }
            case Operation.Scan read
            when read.cut() instanceof Operation.Scan.KeyRanges -> {
                // Each node piles one partition at a time.
                double share = Math.min(1, (double) nodes / read.scan().table().partitions());
                yield share * (read.groupsFirst() ? survivors : rows) * rowBytes(node);
            }
            case Operation.Rounds _ -> rows * (rowBytes(node) + INDEX_BYTES);
            case Operation.Join join
            when join.method() == Operation.Join.Method.INDEXED ->
                node.inputs().getLast().origin().rows() * INDEX_BYTES;
            default -> 0;
        };
    }

    /** Held rows are packed, and most whole numbers then take half a word or less. */
    private static int rowBytes(PhysicalNode node) {
        int bytes = 0;
        for (Column column : node.columns()) {
            bytes += switch (column.type().layout()) {
                case LONG -> 4;
                case DOUBLE -> 8;
                case WIDE, TEXT -> 16;
            };
        }
        return bytes;
    }
}
