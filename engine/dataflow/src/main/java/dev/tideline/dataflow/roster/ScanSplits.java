package dev.tideline.dataflow.roster;

import static dev.tideline.dataflow.protocol.SplitListing.Cut.MORSEL_ROWS;

import dev.tideline.columns.segment.BlockIndex;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.protocol.FreshFile;
import dev.tideline.dataflow.protocol.RowCut;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitListing;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The splits of a scan, numbered but not yet made. A large table has millions, and each is made only by the relay of
 * its own cell. Their numbers go by where they are stored, so that a cell's are consecutive.
 */
public final class ScanSplits extends AbstractList<Split> {

    /** Beyond this, finer splits would balance the load no better, and only cost more to schedule. */
    private static final int MOST_SPLITS_PER_NODE = 512;

    private static final int MOST_MORSELS_PER_SPLIT = 16;
    private static final int MOST_SPLITS_TOLD_APART = 4096;

    final SplitListing.Cut cut;
    final List<SplitRange> bundles = new ArrayList<>();
    private final List<Integer> firsts = new ArrayList<>();
    private final Map<Integer, List<FreshFile>> fresh;
    private int size;
    /** Null unless it was made {@link #withFresh}. */
    private ScanSplits dealt;

    private volatile SplitQueue agenda;

    private ScanSplits(
            SplitListing.Cut cut,
            List<Slice> slices,
            boolean whole,
            List<Split> others,
            Map<Integer, List<FreshFile>> fresh) {
        this.cut = cut;
        this.fresh = fresh;
        addStored(slices, whole);
        others.forEach(split -> add(new SplitRange(size, List.of(split))));
    }

    /** These row ranges, which it shares, and then those of some fresh segments. */
    public ScanSplits withFresh(List<Slice> slices) {
        if (slices.isEmpty()) {
            return this;
        }
        ScanSplits all = new ScanSplits(cut, List.of(), false, List.of(), fresh);
        all.dealt = this;
        all.bundles.addAll(bundles);
        all.firsts.addAll(firsts);
        all.size = size;
        all.addStored(slices, false);
        return all;
    }

    /**
     * A split for each morsel, or for a few if there are very many.
     *
     * @param joinedRows as in {@link RowCut}
     */
    public static ScanSplits byMorsel(List<Slice> slices, int order, int nodeCount, int joinedRows) {
        // An estimate will do, and unpacks no page.
        long rows = slices.stream()
                .mapToLong(slice ->
                        slice.page().rows() * slice.size() / slice.page().size())
                .sum();
        // A power of two, so that splits, whose states are kept, seldom change as a table grows or dates move.
        int fewest = Math.clamp(rows / nodeCount / MORSEL_ROWS / MOST_SPLITS_PER_NODE, 1, MOST_MORSELS_PER_SPLIT);
        int morsels = Math.max(rows < 50_000_000 ? 1 : (int) dev.tideline.dataflow.host.Lab.knob("morsels", 1), Integer.highestOneBit(2 * fewest - 1));
        return new ScanSplits(
                new SplitListing.Cut(new RowCut(morsels * MORSEL_ROWS, joinedRows), order),
                slices,
                false,
                List.of(),
                Map.of());
    }

    /** For a search, which reads little but each section of an index, and should read that once. */
    public static ScanSplits byIndexSection(List<Slice> slices, int joinedRows) {
        SplitListing.Cut cut =
                new SplitListing.Cut(new RowCut(BlockIndex.SECTION_ROWS, joinedRows), SplitListing.Cut.AS_ARRIVED);
        return new ScanSplits(cut, slices, false, List.of(), Map.of());
    }

    /** A split for each partition, given as slices that share their replicas. */
    public static ScanSplits byPartition(List<List<Slice>> partitions, FreshScans fresh) {
        List<Slice> single = new ArrayList<>();
        List<Split> several = new ArrayList<>();
        for (List<Slice> partition : partitions) {
            if (partition.size() == 1) {
                single.add(partition.getFirst());
            } else {
                several.add(SplitRange.together(partition.stream()
                        .flatMap(slice -> slice.segments().stream())
                        .toList()));
            }
        }
        several.addAll(fresh.splitsBeside(
                partitions.stream().mapToInt(slices -> slices.getFirst().page().partition())));
        return new ScanSplits(
                new SplitListing.Cut(RowCut.NONE, SplitListing.Cut.LARGEST_FIRST),
                single,
                true,
                several,
                fresh.files());
    }

    /** A split for each partition of several scans, the largest first. */
    public static ScanSplits ofNeighbours(List<ScannedPartition> partitions, FreshScans fresh) {
        List<Split> splits = Stream.concat(
                        partitions.stream()
                                .map(ScannedPartition::whole)
                                .sorted(Comparator.comparingLong(
                                        split -> -split.work().weight())),
                        fresh.splitsBeside(partitions.stream().mapToInt(ScannedPartition::number)).stream())
                .toList();
        return new ScanSplits(
                new SplitListing.Cut(RowCut.NONE, SplitListing.Cut.AS_LISTED), List.of(), true, splits, fresh.files());
    }

    /** So many splits for each partition, which are done one after another. */
    public static ScanSplits byKeyRange(List<ScannedPartition> partitions, int ranges, FreshScans fresh) {
        ScanSplits splits = new ScanSplits(
                new SplitListing.Cut(RowCut.NONE, SplitListing.Cut.LARGEST_PARTITION_FIRST),
                List.of(),
                false,
                List.of(),
                fresh.files());
        partitions.stream()
                .sorted(Comparator.comparingInt(partition -> SplitRange.lead(partition.replicas())))
                .forEach(partition -> splits.add(new SplitRange(splits.size, partition, ranges)));
        fresh.splitsBeside(partitions.stream().mapToInt(ScannedPartition::number))
                .forEach(whole -> splits.add(new SplitRange(splits.size, ScannedPartition.divided(whole, ranges))));
        return splits;
    }

    /** What the job of these splits must name beside them, by the id of the scan. */
    public static Map<Integer, List<FreshFile>> freshFiles(List<Split> splits) {
        return splits instanceof ScanSplits scan ? scan.fresh : Map.of();
    }

    /** Which segments each split reads, if they were made {@link #byMorsel}. */
    public List<SegmentRun> runs() {
        return bundles.stream().map(SplitRange::run).toList();
    }

    /** Is told of some stored rows: their table's columns' statistics, by ordinal, and how many are not deleted. */
    public interface Unread {
        void accept(int partition, IntFunction<ColumnStatistics> statistics, long leastRows, long mostRows);
    }

    /** Whether each split is a range of one segment's rows. */
    public boolean areRowRanges() {
        return cut.rows().splitRows() > 0;
    }

    /** For row ranges, tells of all the rows outside some splits: by segment if they are few, and else by page. */
    public void forEachUnread(BitSet read, Unread unread) {
        boolean few = size - read.cardinality() <= MOST_SPLITS_TOLD_APART;
        bundles.forEach(splitRange -> splitRange.tellUnread(read, few, unread));
    }

    @Override
    public Split get(int number) {
        int found = Collections.binarySearch(firsts, number);
        SplitRange splitRange = bundles.get(found < 0 ? -found - 2 : found);
        return splitRange.splits().get(number - splitRange.first);
    }

    @Override
    public int size() {
        return size;
    }

    /** How many runs of splits it keeps a record of. */
    public int rangeCount() {
        return bundles.size();
    }

    /** For a coordinator that schedules them all itself. */
    SplitQueue agenda() {
        if (agenda == null) {
            agenda = dealt == null || cut.order() != SplitListing.Cut.AS_ARRIVED
                    ? SplitQueue.of(bundles, new BitSet(), cut.order())
                    : SplitQueue.of(bundles.subList(dealt.bundles.size(), bundles.size()), new BitSet(), cut.order())
                            .before(dealt.agenda());
        }
        return agenda;
    }

    private void addStored(List<Slice> slices, boolean whole) {
        List<Map.Entry<List<Integer>, Slice>> parts = new ArrayList<>();
        slices.forEach(slice -> parts.addAll(slice.byReplicas().entrySet()));
        parts.sort(Comparator.comparingInt(part -> SplitRange.lead(part.getKey())));
        parts.forEach(part -> add(new SplitRange(size, part.getValue(), part.getKey(), whole, cut.rows())));
    }

    private void add(SplitRange splitRange) {
        if (splitRange.size > 0) {
            bundles.add(splitRange);
            firsts.add(splitRange.first);
            size += splitRange.size;
        }
    }
}
