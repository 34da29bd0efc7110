package dev.tideline.plan.placement;

import dev.tideline.columns.table.Segment;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;

/**
 * Into how many key ranges a stage's partitions are cut. A node reads a partition once for all its ranges, so only the
 * work that follows that pass can be shared out. The count therefore goes by the rows that the pass leaves,
 * unless tiles let the reading be shared out too.
 */
final class RangeCount {
    private static final int RANGES_PER_LARGEST_SPLIT = 16;

    /** Finer splits would balance the load no better, and each names all of its partition's segments. */
    private static final int MOST_RANGES = 256;

    private RangeCount() {}

    static Operation.Scan.KeyRanges of(PhysicalNode top, PartitionSizes sizes, Capacity capacity) {
        double ranges = rowsLeft(top) * sizes.largestShare() * RANGES_PER_LARGEST_SPLIT / capacity.mostSplitRows();
        double cheapToRead =
                Math.min(1 / sizes.untiledShare() / 2, (double) sizes.mostRows() / Segment.MOST_UNTILED_ROWS);
        return new Operation.Scan.KeyRanges(
                Integer.highestOneBit(Math.clamp((long) Math.max(ranges, cheapToRead), 1, MOST_RANGES)));
    }

    /** The pass filters each scan's rows, and merges them into partial states if a grouping is the first to see them. */
    private static double rowsLeft(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> node.origin().rows();
            case Operation.Exchange _ -> 0;
            case Operation.Aggregate grouping
            when grouping.step().hasOneStatePerGroup() && isScanned(node.input()) ->
                node.origin().rows();
            default -> node.inputs().stream().mapToDouble(RangeCount::rowsLeft).sum();
        };
    }

    private static boolean isScanned(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> true;
            case Operation.Filter _, Operation.Project _ -> isScanned(node.input());
            default -> false;
        };
    }
}
