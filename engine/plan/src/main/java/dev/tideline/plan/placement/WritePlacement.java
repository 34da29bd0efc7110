package dev.tideline.plan.placement;

import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Partitioning;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Who stores a statement's rows: the gateway if they are few, and else the workers, after a shuffle only if one is needed. */
final class WritePlacement {

    private static final int LEAST_SPLITS_PER_NODE = 4;
    private static final int MOST_STRETCHES = 4096;

    /** Tiles come out uneven, and one that is just too large would leave a scrap. */
    private static final double TILE_FILL = 0.75;

    /** To keep every node busy, segments may be this many times smaller than they could be. */
    private static final int MOST_SHORTFALL = 8;

    private final PhysicalPlanner planner;
    private final Table target;
    private final int segmentRows;

    WritePlacement(PhysicalPlanner planner, Table target) {
        this.planner = planner;
        this.target = target;
        this.segmentRows = planner.capacity.mostSegmentRows();
    }

    PhysicalNode place(Step step, boolean gatewayHasRows) {
        if (gatewayHasRows) {
            planner.resumed = Optional.of(beneathProjections(step.plan()));
            return planner.nodes.gather(planner.place(step), OutputForm.Rows.ALL, false);
        }
        PhysicalNode input = planner.place(step);
        if (input.isOnGateway()) {
            return mayStreamAndThenProveLarge(input) ? planner.nodes.barrier(input) : input;
        }
        double rows = planner.estimates.rows(step.plan());
        boolean provedLarge = planner.large.contains(step.plan());
        if (!provedLarge && rows <= planner.capacity.mostRowsWrittenByGateway()) {
            // Nothing is stored until all rows are there, so the statement can still start over if they are many.
            return planner.nodes
                    .barrier(planner.nodes.gather(input, OutputForm.Rows.ALL, false))
                    .thinkingSmall(List.of(step.plan()));
        }
        return byWorkers(input, provedLarge ? Math.max(rows, rowsOfLargestStep(input)) : rows);
    }

    private static Plan beneathProjections(Plan plan) {
        return plan instanceof Plan.Project project ? beneathProjections(project.input()) : plan;
    }

    /** Its first row would commit the gateway to storing them all. */
    private static boolean mayStreamAndThenProveLarge(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Filter _, Operation.Project _ -> mayStreamAndThenProveLarge(node.input());
            case Operation.Join _, Operation.SetOperation _, Operation.Union _ ->
                node.subtree().stream()
                        .anyMatch(below -> !below.origin().thoughtSmall().isEmpty());
            default -> false;
        };
    }

    private PhysicalNode byWorkers(PhysicalNode input, double rows) {
        if (target.partitionKey().isEmpty() || !planner.cautious && liesByPartition(input)) {
            return write(withScansCut(input, scan -> stretchesOf(scan, rows)), rows, Optional.empty());
        }
        Operation.Tile tiles = tiles(input, rows);
        PhysicalNode tiled = planner.nodes.helper(tiles, rows, List.of(input));
        List<Integer> tile = List.of(target.columns().size());
        return write(planner.nodes.shuffle(tiled, OutputForm.Rows.ALL, tile, false), rows, Optional.of(tiles));
    }

    private PhysicalNode write(PhysicalNode input, double rows, Optional<Operation.Tile> tiles) {
        TableSnapshot before = planner.snapshot.tables().get(target.name());
        long expected = (long) (rows + (before == null ? 0 : before.rows()));
        return planner.nodes.helper(new Operation.Write(target, expected, segmentRows, tiles), rows, List.of(input));
    }

    /** Whether each split's rows belong in one partition. Any part of a partition is as good for that as the whole. */
    private boolean liesByPartition(PhysicalNode input) {
        List<Integer> key = target.partitionKey();
        PhysicalNode ofWholePartitions = withScansCut(input, _ -> new Operation.Scan.WholePartitions());
        return ofWholePartitions.gives() instanceof Distribution.Hashed(Partitioning has, boolean _)
                // Partitions are equal ranges of hashes, so finer ones lie within coarser.
                && has.partitions() > 0
                && has.partitions() % target.partitions() == 0
                && has.key().size() == key.size()
                && IntStream.range(0, key.size())
                        .allMatch(part -> has.key().get(part).get(key.get(part)))
                // Cutting spaces off a key changes its hash.
                && key.stream().allMatch(column -> target.column(column).longest() == 0);
    }

    /** Long enough to fill a segment with the rows that pass. */
    private Operation.Scan.Cut stretchesOf(PhysicalNode scan, double rows) {
        double read = planner.scans.inputOf(scan).rows();
        double wanted = rowsPerTask(rows) * Math.max(1, read / rows);
        return new Operation.Scan.Stretches((long) Math.min(wanted, planner.capacity.mostSplitRows()));
    }

    private Operation.Tile tiles(PhysicalNode input, double rows) {
        int stretches = Math.clamp(
                (long) Math.ceil(rows / target.partitions() / TILE_FILL / rowsPerTask(rows)), 1, MOST_STRETCHES);
        Optional<Clustering> order = Clustering.of(input, planner.scans);
        if (order.isPresent() && order.get().sample().isEmpty()) {
            return new Operation.Tile(target, 1, order.map(Clustering::column), new long[0]);
        }
        return new Operation.Tile(
                target,
                stretches,
                order.map(Clustering::column),
                order.map(clustering -> clustering.bounds(stretches)).orElse(new long[0]));
    }

    private double rowsPerTask(double rows) {
        double fairShare = rows / planner.capacity.nodes() / LEAST_SPLITS_PER_NODE;
        return Math.clamp(fairShare, Math.ceilDiv(segmentRows, MOST_SHORTFALL), segmentRows);
    }

    private double rowsOfLargestStep(PhysicalNode input) {
        return input.subtree().stream()
                .mapToDouble(node -> node.operation() instanceof Operation.Scan
                        ? planner.scans.inputOf(node).rows()
                        : node.origin().rows())
                .max()
                .orElseThrow();
    }

    /** The same node, with another cut for the scans whose row ranges are its own splits. */
    private static PhysicalNode withScansCut(PhysicalNode node, Function<PhysicalNode, Operation.Scan.Cut> cut) {
        if (node.operation() instanceof Operation.Scan read && read.cut() instanceof Operation.Scan.RowRanges) {
            return ScanPlacement.recut(node, cut.apply(node));
        }
        if (!(node.operation() instanceof Operation.Local || node.operation() instanceof Operation.Union)) {
            return node;
        }
        List<PhysicalNode> inputs = new ArrayList<>(node.inputs());
        int sources = node.operation() instanceof Operation.Union ? inputs.size() : 1;
        inputs.subList(0, sources).replaceAll(input -> withScansCut(input, cut));
        return node.withInputs(inputs);
    }
}
