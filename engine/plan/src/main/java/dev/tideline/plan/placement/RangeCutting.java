package dev.tideline.plan.placement;

import dev.tideline.columns.table.Segment;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How a stage's partitions are cut into key ranges. A node reads a partition once for all its ranges, so only the work
 * that follows that pass can be shared out. Their number therefore goes by the rows that the pass leaves, unless tiles
 * let the reading be shared out too.
 */
record RangeCutting(PhysicalPlanner planner, PartitionSizes sizes) {
    private static final int RANGES_PER_LARGEST_SPLIT = 16;

    private static final int LEAST_EARLY_RANGES = 16;

    /** However small splits are set to be, most ranges should have some rows. */
    private static final int LEAST_RANGE_ROWS = 8;

    /** Smaller groups are merged sooner once their rows are dealt, and their table stays in the processor's cache. */
    private static final int LEAST_ROWS_GROUPED_FIRST = 16;

    /** @param early its first rows are wanted soon, so its first range should be narrow */
    PhysicalNode cut(PhysicalNode top, boolean early) {
        int wanted = Math.max(count(top, sizes.largestShare()), early ? LEAST_EARLY_RANGES : 1);
        int count = Integer.highestOneBit(Math.clamp(sizes.mostRows() / LEAST_RANGE_ROWS, 1, wanted));
        Set<Integer> groupedScans = top.subtree().stream()
                .filter(this::groupsFirst)
                .map(grouping -> ScanPlacement.source(grouping).id())
                .collect(Collectors.toSet());
        return ScanPlacement.recutStage(
                top, scan -> new Operation.Scan.KeyRanges(count, groupedScans.contains(scan.id())));
    }

    /**
     * Whether to cut partitions that could each be one split. All of them would pay for a pass, so a few that hot keys
     * have swollen are no reason.
     */
    boolean paysOff(PhysicalNode top) {
        return count(top, sizes.usualShare()) > 1;
    }

    /** @param share one partition's part of all the rows */
    private int count(PhysicalNode top, double share) {
        double afterPass = rowsLeft(top) * share * RANGES_PER_LARGEST_SPLIT / planner.capacity.mostSplitRows();
        double cheapToRead =
                Math.min(1 / sizes.untiledShare() / 2, (double) sizes.mostRows() / Segment.MOST_UNTILED_ROWS);
        return Integer.highestOneBit(
                Math.clamp((long) Math.max(afterPass, cheapToRead), 1, Operation.Scan.KeyRanges.MOST));
    }

    private double rowsLeft(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Exchange _ -> 0;
            case Operation.Scan _ -> node.origin().rows();
            case Operation.Aggregate _ when groupsFirst(node) -> groups(node);
            default -> node.inputs().stream().mapToDouble(this::rowsLeft).sum();
        };
    }

    /** Before any HAVING drops some. */
    private double groups(PhysicalNode grouping) {
        Plan.Grouped step = (Plan.Grouped) grouping.origin().step().orElseThrow();
        return planner.estimates.distinct(step.input(), step.keys());
    }

    private boolean groupsFirst(PhysicalNode node) {
        return node.operation() instanceof Operation.Aggregate grouping
                && grouping.step().hasOneStatePerGroup()
                && isScanned(node.input())
                && node.input().origin().rows() >= LEAST_ROWS_GROUPED_FIRST * groups(node);
    }

    private static boolean isScanned(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> true;
            case Operation.Filter _, Operation.Project _ -> isScanned(node.input());
            default -> false;
        };
    }
}
