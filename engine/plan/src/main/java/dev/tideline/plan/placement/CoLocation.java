package dev.tideline.plan.placement;

import dev.tideline.columns.Type;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Distribution.Hashed;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Join.Method;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a join or a grouping off the network, where each partition has all the rows that it needs. The scans beneath
 * are cut into whole partitions, so none may be too large for a split, or be stored in several places.
 */
record CoLocation(PhysicalPlanner planner) {
    /** A table with more segments than this for each partition is too large, and they are not worth looking at. */
    private static final int MOST_SEGMENTS = 128;

    /** For each row of a hash table. */
    private static final int INDEX_BYTES = 24;

    /** The input in whole partitions, if each then holds all the rows of its keys. */
    Optional<PhysicalNode> together(PhysicalNode input, List<Integer> keys) {
        return wholePartitions(input)
                .filter(whole -> whole.gives().satisfies(Distribution.together(keys)))
                .filter(whole -> fits(mostBytes(whole)) && areSplits(whole));
    }

    /** @param early rows may have left before a partition proves too large */
    Optional<PhysicalNode> join(Plan.Join join, PhysicalNode left, PhysicalNode right, boolean early) {
        if (join.kind() == JoinKind.FULL
                || join.kind() == JoinKind.NOT_IN
                || join.inputs().stream().allMatch(planner.large::contains)
                || !(wholePartitions(left).orElse(null) instanceof PhysicalNode probe
                        && wholePartitions(right).orElse(null) instanceof PhysicalNode build
                        && probe.gives() instanceof Hashed lefts
                        && build.gives() instanceof Hashed rights
                        && !rights.inPasses()
                        && lefts.partitioning().linesUp(rights.partitioning(), join.keys()))) {
            return Optional.empty();
        }
        boolean leftFirst = planner.estimates.rows(join.right()) > planner.estimates.rows(join.left());
        Operation operation =
                new Operation.Join(Plans.detached(join), leftFirst ? Method.CO_LOCATED_LEFT_FIRST : Method.CO_LOCATED);
        return Optional.of(planner.nodes.of(join, operation, probe, build).thinkingSmall(join.inputs()))
                .filter(_ -> fits(mostBytes(build) + (leftFirst ? mostBytes(probe) : 0)))
                .filter(this::areSplits)
                .filter(joined -> !early || resultFits(joined));
    }

    /** Empty unless the node's rows come from one scan, with no exchange or union on the way. */
    private Optional<PhysicalNode> wholePartitions(PhysicalNode node) {
        PhysicalNode source = node;
        while (source.operation() instanceof Operation.Local && !source.isOnGateway()) {
            source = source.input();
        }
        return source.operation() instanceof Operation.Scan read
                        && read.scan().isStored()
                        && planner.scans.segmentsOf(source).size()
                                <= (long) MOST_SEGMENTS * read.scan().table().partitions()
                ? Optional.of(ScanPlacement.recut(node, new Operation.Scan.WholePartitions()))
                : Optional.empty();
    }

    private boolean areSplits(PhysicalNode node) {
        return partitions(node).stream()
                .allMatch(partition -> partition.canBeOneSplit(planner.capacity.mostSplitRows()));
    }

    /** Whether the largest partition's share of the joined rows can be one piece, by the estimates. */
    private boolean resultFits(PhysicalNode join) {
        LongSummaryStatistics stored =
                partitions(join).stream().mapToLong(PartitionSize::rows).summaryStatistics();
        double rows = stored.getSum() == 0 ? 0 : join.origin().rows() * stored.getMax() / stored.getSum();
        return fits(rows * Long.BYTES * join.columns().size());
    }

    private boolean fits(double bytes) {
        return bytes <= planner.capacity.mostSplitBytes();
    }

    /** What it would take to keep the rows of the largest partition, if no filter dropped any. */
    private double mostBytes(PhysicalNode node) {
        long rows = PartitionSize.of(List.of(planner.scans.segmentsOf(node))).stream()
                .mapToLong(PartitionSize::rows)
                .max()
                .orElse(0);
        Plan.Scan scan = ((Operation.Scan) ScanPlacement.source(node).operation()).scan();
        double text = node.columns().stream().anyMatch(column -> column.type().layout() == Type.Layout.TEXT)
                ? Bounds.table(planner.snapshot, scan)
                        .map(stored -> stored.bytes() / (1.0 + stored.rows()))
                        .orElse(0.0)
                : 0;
        return rows * (INDEX_BYTES + Long.BYTES * node.columns().size() + text);
    }

    private Collection<PartitionSize> partitions(PhysicalNode node) {
        return PartitionSize.of(
                scansOfStage(node).map(planner.scans::segmentsOf).toList());
    }

    private static Stream<PhysicalNode> scansOfStage(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> Stream.of(node);
            case Operation.Exchange _ -> Stream.empty();
            default -> node.inputs().stream().flatMap(CoLocation::scansOfStage);
        };
    }
}
