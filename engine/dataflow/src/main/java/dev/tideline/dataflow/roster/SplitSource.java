package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.RowCut;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.protocol.SplitSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The splits that one coordinator answers for. They keep their numbers all the way down the tree and up again. */
public final class SplitSource {
    private static final SplitListing.Cut UNCUT = new SplitListing.Cut(RowCut.NONE, SplitListing.Cut.AS_LISTED);

    /** A decision makes many draws, so that it has splits for every node. */
    private static final int DRAWS_AT_ONCE = 256;

    private final SplitListing.Cut cut;
    private final List<SplitRange> bundles;

    /** Those of the bundles' splits that have been counted elsewhere. */
    private final BitSet counted;

    private final Supplier<SplitQueue> agenda;

    private SplitSource(SplitListing.Cut cut, List<SplitRange> bundles, BitSet counted) {
        this(cut, bundles, counted, () -> SplitQueue.of(bundles, counted, cut.order()));
    }

    private SplitSource(SplitListing.Cut cut, List<SplitRange> bundles, BitSet counted, Supplier<SplitQueue> agenda) {
        this.agenda = agenda;
        this.cut = cut;
        this.bundles = bundles;
        this.counted = counted;
    }

    public static SplitSource of(List<Split> splits) {
        if (splits instanceof ScanSplits scan) {
            return new SplitSource(scan.cut, scan.bundles, new BitSet(), scan::agenda);
        }
        List<SplitRange> bundles = new ArrayList<>(splits.size());
        splits.forEach(split -> bundles.add(new SplitRange(bundles.size(), List.of(split))));
        return new SplitSource(UNCUT, bundles, new BitSet());
    }

    /**
     * Empty if this node lacks some of the pages.
     *
     * @param tableOfScan this node's copy, if it has any, of the table that a {@link SplitListing.NamedPage}'s scan reads
     * @param lacking is told the first split of each entry that must be spelled out
     */
    public static Optional<SplitSource> read(
            SplitListing listing, IntFunction<Optional<TableSnapshot>> tableOfScan, IntConsumer lacking) {
        List<SplitRange> bundles = new ArrayList<>();
        for (SplitListing.Entry entry : listing.entries()) {
            switch (entry) {
                case SplitListing.Spelled(int first, List<Split> splits) -> bundles.add(new SplitRange(first, splits));
                case SplitListing.Divided ranges ->
                    ScannedPartition.read(ranges, tableOfScan)
                            .ifPresentOrElse(
                                    partition ->
                                            bundles.add(new SplitRange(ranges.first(), partition, ranges.ranges())),
                                    () -> lacking.accept(ranges.first()));
                case SplitListing.Named named ->
                    tableOfScan
                            .apply(SplitListing.NamedPage.SOURCE)
                            .flatMap(own -> own.page(named.partition(), named.digest()))
                            .ifPresentOrElse(
                                    page -> bundles.add(bundle(named, page, listing.cut())),
                                    () -> lacking.accept(named.first()));
            }
        }
        BitSet counted = SplitSet.unpack(listing.counted());
        return Optional.of(new SplitSource(listing.cut(), bundles, counted))
                .filter(_ -> bundles.size() == listing.entries().size());
    }

    public static SplitSource union(List<SplitSource> parts) {
        List<SplitRange> bundles =
                parts.stream().flatMap(part -> part.bundles.stream()).toList();
        return new SplitSource(parts.getFirst().cut, bundles, parts.getFirst().counted);
    }

    /** @param spelled for the number of an entry's first split, whether the reader lacks its page */
    public SplitListing listing(IntPredicate spelled) {
        BitSet own = new BitSet();
        if (!counted.isEmpty()) {
            bundles.forEach(bundle -> own.set(bundle.first, bundle.first + bundle.size));
            own.and(counted);
        }
        List<SplitListing.Entry> entries = bundles.stream()
                .map(bundle -> bundle.listed(spelled.test(bundle.first)))
                .toList();
        return new SplitListing(cut, entries, SplitSet.pack(own));
    }

    public int size() {
        int size = 0;
        for (SplitRange bundle : bundles) {
            size += bundle.sizeWithout(counted);
        }
        return size;
    }

    /** How many runs of splits with the same replicas there are. */
    public int rangeCount() {
        return bundles.size();
    }

    /** @param groupOfNode such as its cell. A run of splits goes by one of its replicas. */
    public SortedMap<Integer, SplitSource> groupedBy(IntUnaryOperator groupOfNode) {
        SortedMap<Integer, SplitSource> cells = new TreeMap<>();
        for (SplitRange bundle : bundles) {
            cells.computeIfAbsent(
                            groupOfNode.applyAsInt(bundle.lead), _ -> new SplitSource(cut, new ArrayList<>(), counted))
                    .bundles
                    .add(bundle);
        }
        return cells;
    }

    /** @param more the splits that have been counted, which it keeps */
    public SplitSource without(BitSet more) {
        more.or(counted);
        List<SplitRange> left = new ArrayList<>();
        for (SplitRange bundle : bundles) {
            if (bundle.sizeWithout(more) > 0) {
                left.add(bundle);
            }
        }
        return new SplitSource(cut, left, more);
    }

    /** Just the splits with these numbers, which they keep. */
    public SplitSource only(int[] numbers) {
        BitSet others = new BitSet();
        bundles.forEach(bundle -> others.set(bundle.first, bundle.first + bundle.size));
        for (int number : numbers) {
            others.clear(number);
        }
        return without(others);
    }

    public interface Stretch {
        void accept(int partition, int fromNumber, int toNumber);
    }

    /** For a scan, says which splits are of which partition, without making them. */
    public void forEachPartition(Stretch stretch) {
        bundles.forEach(bundle -> stretch.accept(bundle.partition(), bundle.first, bundle.first + bundle.size));
    }

    /** For a scan, the partition of each split, by its number. */
    public int[] partitionOfEachSplit() {
        int[] partitions = new int[size()];
        forEachPartition((partition, from, to) -> Arrays.fill(partitions, from, to, partition));
        return partitions;
    }

    /** All the work that is not a scan of stored segments. */
    public Stream<SplitData> spelledWork() {
        return bundles.stream()
                .filter(bundle -> !bundle.isStored())
                .flatMap(bundle -> bundle.splits().stream())
                .map(Split::work);
    }

    /** Makes the splits and puts them in the order in which they should be done, or leaves that to a cursor if they are many. */
    public Agenda agenda(int mostAtOnce) {
        int perDraw = Math.ceilDiv(mostAtOnce, DRAWS_AT_ONCE);
        if (size() <= mostAtOnce) {
            return new Agenda(agenda.get(), new SplitCursor(List.of(), counted, cut.order(), perDraw));
        }
        List<SplitRange> listed = new ArrayList<>();
        List<SplitRange> rest = new ArrayList<>();
        bundles.forEach(bundle -> (bundle.suitsCursor() ? rest : listed).add(bundle));
        return new Agenda(
                SplitQueue.of(listed, counted, cut.order()), new SplitCursor(rest, counted, cut.order(), perDraw));
    }

    private static SplitRange bundle(SplitListing.Named named, SegmentPage page, SplitListing.Cut cut) {
        Slice slice = new Slice(page, named.chosen() == null ? null : BitSet.valueOf(named.chosen()));
        List<Integer> replicas = slice.byReplicas().keySet().iterator().next();
        return new SplitRange(named.first(), named.splits(), slice, replicas, named.whole(), cut.rows());
    }
}
