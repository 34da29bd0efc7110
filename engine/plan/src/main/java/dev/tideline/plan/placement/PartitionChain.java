package dev.tideline.plan.placement;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Aggregate.OnSight;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A chain of groupings and windows whose keys all hold the partition key. Most partitions are one split each, and
 * are finished where they lie. One that is too large for a split, or is stored in several places, is <em>scattered</em>:
 * its rows meet on the gateway or on reducers, and leave when it has been read to the end.
 */
final class PartitionChain {
    /** A gateway that merges these groups lets them go at once, which is worth more of them than usual. */
    private static final int TIMES_USUAL_GROUPS = 16;

    private final PhysicalPlanner planner;
    private final boolean early;

    /** From the chain's lowest grouping or window up to its top. */
    private final List<Certificate> steps = new ArrayList<>();

    private final Plan.Unary lowest;
    private final List<Slice> whole = new ArrayList<>();
    private final List<Slice> scattered = new ArrayList<>();

    PartitionChain(PhysicalPlanner planner, Step top) {
        this.planner = planner;
        this.early = top.early();
        for (Certificate step = top.certificate();
                !step.inputs().isEmpty();
                step = step.inputs().getFirst()) {
            steps.addFirst(step);
        }
        while (Plans.isRowByRow(steps.getFirst().plan())) {
            steps.removeFirst();
        }
        this.lowest = (Plan.Unary) steps.getFirst().plan();
        SegmentList segments = planner.scans.segmentsOf(planner.scans.chain(lowest.input()));
        // With about as many nodes as partitions, a node's share is a whole partition in any case.
        long usual = planner.capacity.mostSplitRows();
        long mostRows = Math.clamp(segments.rows() * 3 / 2 / planner.capacity.nodes(), usual, 2 * usual);
        for (PartitionSize partition : PartitionSize.of(List.of(segments))) {
            (partition.canBeOneSplit(mostRows) ? whole : scattered).addAll(partition.slices());
        }
    }

    boolean hasScattered() {
        return !scattered.isEmpty();
    }

    /** Whether one partition is too large for a split, and has over twice a node's share of the rows. */
    boolean isLopsided() {
        long rows = new SegmentList(whole).rows() + new SegmentList(scattered).rows();
        return PartitionSize.of(List.of(new SegmentList(scattered))).stream()
                .anyMatch(partition -> partition.rows()
                        > Math.max(planner.capacity.mostSplitRows(), 2 * rows / planner.capacity.nodes()));
    }

    PhysicalNode place() {
        PhysicalNode local = withSteps(
                ScanPlacement.recut(planner.scans.chain(lowest.input(), whole), new Operation.Scan.WholePartitions()));
        if (!hasScattered()) {
            return local;
        }
        PhysicalNode rows = planner.scans.chain(lowest.input(), scattered);
        OutputForm form =
                lowest instanceof Plan.Grouped grouped ? GroupingPlacement.partials(grouped) : OutputForm.Rows.ALL;
        PhysicalNode brought = suitsGateway(rows)
                ? planner.nodes.gather(rows, form, true)
                : planner.nodes.shuffle(rows, form, PartitionKeys.of(lowest).orElseThrow(), true);
        return whole.isEmpty()
                ? withSteps(brought)
                : planner.nodes.union(Optional.empty(), List.of(local, withSteps(brought)), early);
    }

    /** A step needs a seal unless each of its tasks has whole partitions, as the steps above a reducer's lowest have. */
    private PhysicalNode withSteps(PhysicalNode rows) {
        boolean exchanged = !(ScanPlacement.source(rows).operation() instanceof Operation.Scan read
                && read.cut() instanceof Operation.Scan.WholePartitions);
        PhysicalNode node = rows;
        for (Certificate step : steps) {
            boolean first = exchanged && node == rows;
            boolean sealed = first || node.isOnGateway();
            List<Integer> key = Plans.isRowByRow(step.plan())
                    ? List.of()
                    : PartitionKeys.of(step.plan()).orElseThrow();
            node = switch (step.plan()) {
                case Plan.Grouped grouped ->
                    planner.nodes.of(
                            grouped,
                            new Operation.Aggregate(
                                    Plans.detached(grouped),
                                    first,
                                    node.isOnGateway() && step.release() instanceof Release.AtOnce
                                            ? OnSight.PROVED
                                            : OnSight.NONE,
                                    seal(sealed, key)),
                            node);
                case Plan.Window window ->
                    planner.nodes.of(
                            window,
                            new Operation.Window(
                                    WindowPlacement.repeatable(window),
                                    seal(
                                            sealed,
                                            key.stream()
                                                    .map(window.partition()::indexOf)
                                                    .toList())),
                            node);
                default -> planner.nodes.rowByRow(step.plan(), node);
            };
            node = first && node.isOnGateway() ? node.thinkingSmall(List.of(lowest)) : node;
        }
        return node;
    }

    private static Optional<Release> seal(boolean sealed, List<Integer> keys) {
        return sealed ? Optional.of(new Release.ByPartition(keys)) : Optional.empty();
    }

    /** Hashing spreads groups evenly over the partitions, however unevenly their rows lie. */
    private boolean suitsGateway(PhysicalNode rows) {
        Table table =
                ((Operation.Scan) ScanPlacement.source(rows).operation()).scan().table();
        SegmentList segments = planner.scans.segmentsOf(rows);
        double kept = lowest instanceof Plan.Grouped grouped
                ? planner.estimates.distinct(grouped.input(), grouped.keys())
                        * PartitionSize.of(List.of(segments)).size()
                        / table.partitions()
                : planner.estimates.rows(lowest.input())
                        * segments.rows()
                        / planner.snapshot.tables().get(table.name()).rows();
        return !planner.large.contains(lowest) && kept <= TIMES_USUAL_GROUPS * planner.capacity.mostGatewayGroups();
    }
}
