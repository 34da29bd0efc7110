package dev.tideline.plan.placement;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.certify.PartitionKeys;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.Operation.Aggregate.OnSight;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A chain of groupings and windows whose keys all hold the partition key. Most partitions are finished where they lie,
 * whole or in key ranges. One that is hot, or is stored in several places, is <em>scattered</em>: its rows meet on the
 * gateway or on reducers, and leave when it has been read to the end.
 */
final class PartitionChain {
    /** A gateway that merges these groups lets them go at once, which is worth more of them than usual. */
    private static final int TIMES_USUAL_GROUPS = 16;

    private final PhysicalPlanner planner;
    private final boolean early;

    /** From the chain's lowest grouping or window up to its top. */
    private final List<Certificate> steps = new ArrayList<>();

    private final Plan.Unary lowest;
    private final PhysicalNode scanned;
    private final PartitionSizes sizes;
    private final List<PartitionSize> inPlace = new ArrayList<>();
    private final List<PartitionSize> scattered = new ArrayList<>();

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
        this.scanned = planner.scans.chain(lowest.input());
        this.sizes =
                new PartitionSizes(List.of(planner.scans.segmentsOf(scanned)), table().partitions(), planner.capacity);
        boolean gathersLarge = hasFewGroups();
        for (PartitionSize partition : sizes.all()) {
            boolean stays = sizes.canStayInPlace(partition)
                    && !(gathersLarge && partition.rows() > planner.capacity.mostSplitRows());
            (stays ? inPlace : scattered).add(partition);
        }
    }

    private boolean hasScattered() {
        return !scattered.isEmpty();
    }

    boolean hasHotPartition() {
        return sizes.all().stream().anyMatch(sizes::isHot);
    }

    PhysicalNode place() {
        if (!hasScattered()) {
            return inPlace(scanned);
        }
        PhysicalNode rows = planner.scans.over(segmentsOf(scattered), true, () -> planner.scans.chain(lowest.input()));
        OutputForm form =
                lowest instanceof Plan.Grouped grouped ? GroupingPlacement.partials(grouped) : OutputForm.Rows.ALL;
        PhysicalNode brought = suitsGateway(rows)
                ? planner.nodes.gather(rows, form, true)
                : planner.nodes.shuffle(rows, form, PartitionKeys.of(lowest).orElseThrow(), true);
        PhysicalNode met = withSteps(brought, true);
        return inPlace.isEmpty()
                ? met
                : planner.nodes.union(Optional.empty(), List.of(inPlace(scanInPlace()), met), early);
    }

    /**
     * For rows that are not wanted early. The scattered partitions are placed as any other rows would be, which can
     * spread a hot key over many reducers. If the others are small, they go the same way.
     */
    PhysicalNode placeAround(Supplier<PhysicalNode> usualPlacement) {
        if (!hasScattered()) {
            return inPlace(scanned);
        }
        boolean areSmall = inPlace.stream().allMatch(partition -> partition.rows() <= planner.capacity.mostSplitRows());
        if (areSmall || planner.large.overflowedGateway()) {
            return usualPlacement.get();
        }
        return planner.nodes.union(
                Optional.empty(),
                List.of(inPlace(scanInPlace()), planner.scans.over(segmentsOf(scattered), true, usualPlacement)),
                false);
    }

    private PhysicalNode scanInPlace() {
        return planner.scans.over(segmentsOf(inPlace), false, () -> planner.scans.chain(lowest.input()));
    }

    private SegmentList segmentsOf(List<PartitionSize> partitions) {
        List<Slice> slices = new ArrayList<>();
        BitSet numbers = new BitSet();
        for (PartitionSize partition : partitions) {
            slices.addAll(partition.slices());
            numbers.set(partition.number());
        }
        slices.addAll(planner.scans.segmentsOf(scanned).freshSlices());
        return new SegmentList(slices, numbers);
    }

    private PhysicalNode inPlace(PhysicalNode rows) {
        PhysicalNode whole = withSteps(ScanPlacement.recut(rows, new Operation.Scan.WholePartitions()), false);
        RangeCutting ranges = new RangeCutting(planner, sizes);
        return !ranges.paysOff(whole) && sizes.mostRows() <= planner.capacity.mostSplitRows()
                ? whole
                : ranges.cut(whole, early && sizes.mostRows() > planner.capacity.mostSplitRows());
    }

    /** A step needs a seal unless each of its tasks has all its keys' rows, as the steps above a reducer's lowest have. */
    private PhysicalNode withSteps(PhysicalNode rows, boolean exchanged) {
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
                            WindowPlacement.operation(
                                    WindowPlacement.repeatable(window),
                                    seal(
                                            sealed,
                                            key.stream()
                                                    .map(window.partition()::indexOf)
                                                    .toList()),
                                    node),
                            node);
                default -> planner.nodes.rowByRow(step.plan(), node);
            };
            node = first && node.isOnGateway() ? node.thinkingSmall(List.of(lowest)) : node;
        }
        return node;
    }

    private static Optional<ByFrontier> seal(boolean sealed, List<Integer> keys) {
        return sealed ? Optional.of(ByFrontier.byKeys(keys, Prospect.PARTITIONS)) : Optional.empty();
    }

    /** The states of a few groups cost little to gather, and then splits can be row ranges, which any replica can share. */
    private boolean hasFewGroups() {
        if (!(lowest instanceof Plan.Grouped grouped) || planner.large.contains(lowest)) {
            return false;
        }
        boolean streams = early && steps.getFirst().release() instanceof Release.AtOnce;
        return states(grouped) <= (streams ? TIMES_USUAL_GROUPS : 1) * planner.capacity.mostGatewayGroups();
    }

    private double states(Plan.Grouped grouped) {
        return planner.estimates.distinct(
                grouped.input(), PercentileStep.statesOf(grouped).keys());
    }

    private Table table() {
        return ((Operation.Scan) ScanPlacement.source(scanned).operation())
                .scan()
                .table();
    }

    /** Hashing spreads groups evenly over the partitions, however unevenly their rows lie. */
    private boolean suitsGateway(PhysicalNode rows) {
        Table table = table();
        SegmentList segments = planner.scans.segmentsOf(rows);
        double kept = lowest instanceof Plan.Grouped grouped
                ? states(grouped) * scattered.size() / table.partitions()
                : planner.estimates.rows(lowest.input())
                        * segments.rows()
                        / planner.snapshot.tables().get(table.name()).rows();
        return !planner.large.contains(lowest) && kept <= TIMES_USUAL_GROUPS * planner.capacity.mostGatewayGroups();
    }
}
