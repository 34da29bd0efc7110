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
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a step off the network, where each partition has all the rows that it needs. The scans beneath are cut by key:
 * into whole partitions if those are small, and else into key ranges. No partition may be hot, or stored in several places.
 *
 * @param mayDivide whether key ranges will do. They cost a pass over each partition, so they suit a step that would
 *     otherwise be shuffled.
 */
record CoLocation(PhysicalPlanner planner, boolean mayDivide) {
    /** For each row of a hash table. */
    private static final int INDEX_BYTES = 24;

    /** A join that gives no more than this many rows for each that it reads is as even as its inputs. */
    private static final int MOST_FAN_OUT = 2;

    /**
     * The input of a grouping or a window, if its splits hold all the rows of their keys, or can be cut so that they do.
     * The step's rows then leave as their splits end. A client that is waiting for them sees that, so it must be certified.
     */
    Optional<PhysicalNode> together(Step step, PhysicalNode input, List<Integer> keys) {
        if (planner.cautious || input.isOnGateway() || step.early() && !step.mayLeaveByPartition()) {
            return Optional.empty();
        }
        return Optional.of(input)
                .filter(rows -> Distribution.keepsTogether(rows.gives(), keys))
                .or(() -> byKey(input)
                        .filter(rows -> Distribution.keepsTogether(rows.gives(), keys))
                        .flatMap(rows -> cut(rows, sizes(rows), List.of(rows))))
                .filter(rows -> !step.early() || byKey(rows).isPresent() && resultFits(step.plan(), rows));
    }

    /** Whether a node's stage reads key ranges, so that no split of it is large. */
    static boolean isInKeyRanges(PhysicalNode node) {
        return scansOfStage(node).anyMatch(scan -> scanOf(scan).cut() instanceof Operation.Scan.KeyRanges);
    }

    /** @param early rows may have left before a partition proves too large */
    Optional<PhysicalNode> join(Plan.Join join, PhysicalNode left, PhysicalNode right, boolean early) {
        // A full join pads both sides, so it needs each of them whole, and neither may filter the other.
        boolean full = join.kind() == JoinKind.FULL;
        if (join.kind() == JoinKind.NOT_IN
                || !mayDivide && (readsUnion(left) || readsUnion(right))
                || !(byKey(left).orElse(null) instanceof PhysicalNode probe
                        && byKey(right).orElse(null) instanceof PhysicalNode build
                        && probe.gives() instanceof Hashed lefts
                        && build.gives() instanceof Hashed rights
                        && !rights.inPasses()
                        && !(full && lefts.inPasses())
                        && lefts.partitioning().linesUp(rights.partitioning(), join.keys()))) {
            return Optional.empty();
        }
        boolean leftFirst = !full && planner.estimates.rows(join.right()) > planner.estimates.rows(join.left());
        Operation operation =
                new Operation.Join(Plans.detached(join), leftFirst ? Method.CO_LOCATED_LEFT_FIRST : Method.CO_LOCATED);
        PhysicalNode joined = planner.nodes.of(join, operation, probe, build).thinkingSmall(join.inputs());
        PartitionSizes sizes = sizes(joined);
        boolean provedLarge = join.inputs().stream().allMatch(planner.large::contains);
        return cut(joined, sizes, leftFirst ? joined.inputs() : List.of(build))
                .filter(placed -> !provedLarge || isInKeyRanges(placed))
                .filter(placed -> !early || resultFits(join, placed));
    }

    Optional<PhysicalNode> setOperation(Plan.SetOperation step, PhysicalNode left, PhysicalNode right) {
        if (!(byKey(left).orElse(null) instanceof PhysicalNode first
                && byKey(right).orElse(null) instanceof PhysicalNode second
                && first.gives() instanceof Hashed hashed
                && !hashed.inPasses()
                && hashed.equals(second.gives()))) {
            return Optional.empty();
        }
        PhysicalNode both = planner.nodes.of(step, new Operation.SetOperation(Plans.detached(step)), first, second);
        return cut(both, sizes(both), both.inputs());
    }

    /** Empty unless the node's rows come from scans, with no exchange on the way. */
    private Optional<PhysicalNode> byKey(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan read
            when read.scan().isStored() && !planner.cautious ->
                Optional.of(
                        read.cut() instanceof Operation.Scan.ByKey
                                ? node
                                : ScanPlacement.recut(node, new Operation.Scan.WholePartitions()));
            case Operation.Local _
            when !node.isOnGateway() ->
                byKey(node.input())
                        .map(first -> node.withInputs(Stream.concat(
                                        Stream.of(first), node.inputs().stream().skip(1))
                                .toList()));
            case Operation.Union(var columns) ->
                node.inputs().stream()
                        .map(this::byKey)
                        .reduce((left, right) -> left.flatMap(first -> right.map(second -> planner.nodes.helper(
                                new Operation.CoLocatedUnion(columns),
                                first.origin().rows() + second.origin().rows(),
                                List.of(first, second)))))
                        .orElseThrow()
                        .filter(rows -> rows.gives() instanceof Hashed hashed && !hashed.inPasses())
                        .map(rows -> PhysicalNode.of(rows.id(), rows.operation(), rows.inputs(), node.origin()));
            default -> Optional.empty();
        };
    }

    /** A seal can follow a union's inputs while they run apart, so a join brings them together only to save a shuffle. */
    private static boolean readsUnion(PhysicalNode node) {
        return node.operation() instanceof Operation.Union
                || node.operation() instanceof Operation.Local && readsUnion(node.input());
    }

    /** @param kept the nodes whose rows a split must keep */
    private Optional<PhysicalNode> cut(PhysicalNode top, PartitionSizes sizes, List<PhysicalNode> kept) {
        boolean whole = sizes.mostRows() <= planner.capacity.mostSplitRows()
                && fits(kept.stream().mapToDouble(this::mostBytes).sum());
        if (!whole && !mayDivide || !sizes.all().stream().allMatch(sizes::canStayInPlace)) {
            return Optional.empty();
        }
        return Optional.of(
                whole
                        ? ScanPlacement.recutStage(top, _ -> new Operation.Scan.WholePartitions())
                        : new RangeCutting(planner, sizes).cut(top, false));
    }

    /** Whether the largest split's share of a step's rows can be one piece, by the estimates. */
    private boolean resultFits(Plan step, PhysicalNode stage) {
        PartitionSizes sizes = sizes(stage);
        double rows = planner.estimates.rows(step) * sizes.largestShare();
        return scanOf(stage).cut() instanceof Operation.Scan.KeyRanges(int count, var _)
                ? rows <= MOST_FAN_OUT * sizes.mostRows() || fits(rows / count * Long.BYTES * Plans.width(step))
                : fits(rows * Long.BYTES * Plans.width(step));
    }

    private boolean fits(double bytes) {
        return bytes <= planner.capacity.mostSplitBytes();
    }

    /** What it would take to keep the rows of the largest partition, if no filter dropped any. */
    private double mostBytes(PhysicalNode node) {
        double text = node.columns().stream().anyMatch(column -> column.type().layout() == Type.Layout.TEXT)
                ? Bounds.table(planner.snapshot, scanOf(node).scan())
                        .map(stored -> stored.bytes() / (1.0 + stored.rows()))
                        .orElse(0.0)
                : 0;
        return sizes(ScanPlacement.source(node)).mostRows()
                * (INDEX_BYTES + Long.BYTES * node.columns().size() + text);
    }

    private PartitionSizes sizes(PhysicalNode top) {
        return new PartitionSizes(
                scansOfStage(top).map(planner.scans::segmentsOf).toList(),
                scanOf(top).scan().table().partitions(),
                planner.capacity);
    }

    private static Operation.Scan scanOf(PhysicalNode node) {
        return (Operation.Scan) ScanPlacement.source(node).operation();
    }

    private static Stream<PhysicalNode> scansOfStage(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan _ -> Stream.of(node);
            case Operation.Exchange _ -> Stream.empty();
            default -> node.inputs().stream().flatMap(CoLocation::scansOfStage);
        };
    }
}
