package dev.tideline.dataflow.execution;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.roster.FreshScans;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.dataflow.roster.ScannedPartition;
import dev.tideline.plan.estimate.Pruning;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.physical.PlanFragment;
import dev.tideline.plan.source.ScanInput;
import dev.tideline.plan.source.SourceSplit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Cuts the tables that a plan scans into splits.
 *
 * @param cores of the whole cluster
 */
record TableSplits(PhysicalPlan plan, int nodeCount, int cores, Sizes sizes) {
    /** So few splits cost next to nothing, and even out the load better apart. */
    private static final int FEW_SEGMENTS = 512;

    private static final int FEW_SEGMENTS_PER_NODE = 32;

    /** Among several cells a node gets its share at once, and each split costs its relay as much as it costs the node. */
    private static final int SPLITS_PER_CORE_AMONG_CELLS = 8;

    /** The splits of a fragment whose source is a table. */
    List<Split> of(PlanFragment fragment) {
        Cancellation.check();
        PlanFragment source = fragment.source();
        Operation.Scan scan = (Operation.Scan) source.operation();
        return switch (plan.scans().get(source.id())) {
            case ScanInput.Segments _ -> ofSegments(fragment, source, scan);
            case ScanInput.Anywhere(var splits) ->
                unplaced(splits, scan.cut() instanceof Operation.Scan.Stretches(long mostRows) ? mostRows : 0);
        };
    }

    /** Neighbours are joined up to so many rows. Their nodes are chosen when they are about to run. */
    private static List<Split> unplaced(List<SourceSplit> splits, long mostRows) {
        List<Split> joined = new ArrayList<>();
        for (int from = 0, to; from < splits.size(); from = to) {
            long rows = splits.get(from).rows();
            for (to = from + 1; to < splits.size() && rows + splits.get(to).rows() <= mostRows; to++) {
                rows += splits.get(to).rows();
            }
            joined.add(new Split(new SplitData.Sourced(List.copyOf(splits.subList(from, to))), List.of()));
        }
        return joined;
    }

    private List<Split> ofSegments(PlanFragment fragment, PlanFragment source, Operation.Scan scan) {
        if (scan.cut() instanceof Operation.Scan.Stretches(long mostRows)) {
            return joined(rowRanges(source.id(), scan), mostRows);
        }
        if (!(scan.cut() instanceof Operation.Scan.ByKey)) {
            return rowRanges(source.id(), scan);
        }
        List<PlanFragment> scans = fragment.subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Scan)
                .toList();
        FreshScans fresh = FreshScans.of(scans.stream()
                .collect(Collectors.toMap(
                        PlanFragment::id, node -> segments(node.id()), (first, _) -> first, TreeMap::new)));
        if (scan.cut() instanceof Operation.Scan.KeyRanges(int count, var _)) {
            return ScanSplits.byKeyRange(partitionsOfAll(scans), count, fresh);
        }
        return scans.size() == 1
                ? partitions(source.id(), fresh)
                : ScanSplits.ofNeighbours(partitionsOfAll(scans), fresh);
    }

    /** A plain scan of each set of segments that these nodes read. */
    List<Pipeline> storedBeneath(List<PhysicalNode> nodes) {
        Set<SegmentList> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Pipeline> scans = new ArrayList<>();
        for (PhysicalNode node :
                nodes.stream().flatMap(top -> top.subtree().stream()).toList()) {
            if (node.operation() instanceof Operation.Scan read
                    && plan.scans().get(node.id()) instanceof ScanInput.Segments stored
                    && seen.add(stored.segments())) {
                Operation.Scan plain =
                        new Operation.Scan(read.scan(), read.condition(), read.kept(), new Operation.Scan.RowRanges());
                PlanFragment fragment = new PlanFragment(node.id(), plain, List.of());
                scans.add(new Pipeline(fragment, of(fragment), List.of()));
            }
        }
        return scans;
    }

    /** For a recursion's edges. Row ranges of one partition on the same nodes make one split, and share its found rows. */
    List<Split> sites(PlanFragment fragment, long mostRows) {
        return joined(of(fragment), mostRows);
    }

    private static List<Split> joined(List<Split> rowRanges, long mostRows) {
        record Home(int partition, List<Integer> replicas) {}
        Map<Home, SplitData.Scan> open = new HashMap<>();
        List<Split> sites = new ArrayList<>();
        for (Split split : rowRanges) {
            SplitData.Scan morsel = (SplitData.Scan) split.work();
            Home home = new Home(morsel.partition(), split.replicas());
            SplitData.Scan site = open.get(home);
            if (site == null || site.weight() + morsel.weight() > mostRows) {
                site = new SplitData.Scan(morsel.partition(), new ArrayList<>());
                open.put(home, site);
                sites.add(new Split(site, split.replicas()));
            }
            site.morsels().addAll(morsel.morsels());
        }
        return sites;
    }

    private ScanSplits rowRanges(int id, Operation.Scan scan) {
        record Cutting(int order, int enoughSplits, int joinedRows, boolean usesIndex) {}
        int order =
                scan.cut() instanceof Operation.Scan.LowestFirst(int ordinal) ? ordinal : SplitListing.Cut.AS_ARRIVED;
        SegmentList segments = segments(id).lasting();
        boolean usesIndex =
                scan.cut() instanceof Operation.Scan.RowRanges && Pruning.usesIndex(scan.scan(), scan.condition());
        boolean areMany = segments(id).size() > Math.max(FEW_SEGMENTS, FEW_SEGMENTS_PER_NODE * nodeCount);
        int joinedRows = areMany ? sizes.mostJoinedRows() : 0;
        int enoughSplits = enoughSplits(scan.cut());
        return segments.derived(
                        new Cutting(order, enoughSplits, joinedRows, usesIndex),
                        ScanSplits.class,
                        () -> usesIndex
                                ? ScanSplits.byIndexSection(segments.slices(), joinedRows)
                                : ScanSplits.byMorsel(segments.slices(), order, enoughSplits, joinedRows))
                .withFresh(segments(id).passing());
    }

    /** A scan in order keeps fine splits, so that its seals close early. */
    private int enoughSplits(Operation.Scan.Cut cut) {
        int most = nodeCount * ScanSplits.MOST_SPLITS_PER_NODE;
        return Cells.count(nodeCount) > 1 && cut instanceof Operation.Scan.RowRanges
                ? Math.min((int) dev.tideline.dataflow.host.Lab.knob("splits", 8) * cores, most)
                : most;
    }

    private SegmentList segments(int scan) {
        return ((ScanInput.Segments) plan.scans().get(scan)).segments();
    }

    private List<Split> partitions(int id, FreshScans fresh) {
        Map<Integer, List<SegmentList.Slice>> partitions = new TreeMap<>();
        for (SegmentList.Slice slice : segments(id).dealtSlices()) {
            partitions
                    .computeIfAbsent(slice.page().partition(), _ -> new ArrayList<>())
                    .add(slice);
        }
        return ScanSplits.byPartition(List.copyOf(partitions.values()), fresh);
    }

    /** What every scan reads of each partition. */
    private List<ScannedPartition> partitionsOfAll(List<PlanFragment> scans) {
        Map<Integer, ScannedPartition> partitions = new TreeMap<>();
        for (PlanFragment scan : scans) {
            for (SegmentList.Slice slice : segments(scan.id()).dealtSlices()) {
                partitions
                        .computeIfAbsent(slice.page().partition(), ScannedPartition::new)
                        .add(scan == scans.getFirst() ? SplitListing.NamedPage.SOURCE : scan.id(), slice);
            }
        }
        return List.copyOf(partitions.values());
    }
}
