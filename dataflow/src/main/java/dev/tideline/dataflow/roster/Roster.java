package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Listing;
import dev.tideline.dataflow.protocol.Runs;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The units that one coordinator answers for. They keep their numbers all the way down the tree and up again. */
public final class Roster {
    private static final Listing.Cut UNCUT = new Listing.Cut(0, Listing.Cut.AS_LISTED);

    private final Listing.Cut cut;
    private final List<Bundle> bundles;

    /** Those of the bundles' units that have been counted elsewhere. */
    private final BitSet counted;

    private final Supplier<Agenda> agenda;

    private Roster(Listing.Cut cut, List<Bundle> bundles, BitSet counted) {
        this(cut, bundles, counted, () -> Agenda.of(bundles, counted, cut.order()));
    }

    private Roster(Listing.Cut cut, List<Bundle> bundles, BitSet counted, Supplier<Agenda> agenda) {
        this.agenda = agenda;
        this.cut = cut;
        this.bundles = bundles;
        this.counted = counted;
    }

    public static Roster of(List<Unit> units) {
        if (units instanceof ScanUnits scan) {
            return new Roster(scan.cut, scan.bundles, new BitSet(), scan::agenda);
        }
        List<Bundle> bundles = new ArrayList<>(units.size());
        units.forEach(unit -> bundles.add(new Bundle(bundles.size(), List.of(unit))));
        return new Roster(UNCUT, bundles, new BitSet());
    }

    /**
     * Empty if this node lacks some of the pages.
     *
     * @param table this node's copy, if it has any, of the table that is scanned
     * @param lacking is told the first unit of each entry that must be spelled out
     */
    public static Optional<Roster> read(Listing listing, Optional<TableSnapshot> table, IntConsumer lacking) {
        List<Bundle> bundles = new ArrayList<>();
        for (Listing.Entry entry : listing.entries()) {
            switch (entry) {
                case Listing.Spelled(int first, List<Unit> units) -> bundles.add(new Bundle(first, units));
                case Listing.Named named ->
                    table.flatMap(own -> own.page(named.partition(), named.digest()))
                            .ifPresentOrElse(
                                    page -> bundles.add(bundle(named, page, listing.cut())),
                                    () -> lacking.accept(named.first()));
            }
        }
        BitSet counted = new BitSet();
        IntStream.of(Runs.unpack(listing.counted())).forEach(counted::set);
        return Optional.of(new Roster(listing.cut(), bundles, counted))
                .filter(_ -> bundles.size() == listing.entries().size());
    }

    public static Roster union(List<Roster> parts) {
        List<Bundle> bundles =
                parts.stream().flatMap(part -> part.bundles.stream()).toList();
        return new Roster(parts.getFirst().cut, bundles, parts.getFirst().counted);
    }

    /** @param spelled for the number of an entry's first unit, whether the reader lacks its page */
    public Listing listing(IntPredicate spelled) {
        int[] own = bundles.stream()
                .flatMapToInt(bundle -> counted.get(bundle.first, bundle.first + bundle.size).stream()
                        .map(offset -> bundle.first + offset))
                .toArray();
        List<Listing.Entry> entries = bundles.stream()
                .map(bundle -> bundle.listed(spelled.test(bundle.first)))
                .toList();
        return new Listing(cut, entries, Runs.pack(own));
    }

    public int size() {
        int size = 0;
        for (Bundle bundle : bundles) {
            size += bundle.size;
            size -= counted.isEmpty()
                    ? 0
                    : counted.get(bundle.first, bundle.first + bundle.size).cardinality();
        }
        return size;
    }

    public SortedMap<Integer, Roster> byCell(int nodeCount) {
        SortedMap<Integer, Roster> cells = new TreeMap<>();
        for (Bundle bundle : bundles) {
            cells.computeIfAbsent(Cells.of(bundle.lead, nodeCount), _ -> new Roster(cut, new ArrayList<>(), counted))
                    .bundles
                    .add(bundle);
        }
        return cells;
    }

    public Roster without(IntPredicate isCounted) {
        BitSet more = (BitSet) counted.clone();
        List<Bundle> left = new ArrayList<>();
        for (Bundle bundle : bundles) {
            IntStream.range(bundle.first, bundle.first + bundle.size)
                    .filter(isCounted)
                    .forEach(more::set);
            if (more.nextClearBit(bundle.first) < bundle.first + bundle.size) {
                left.add(bundle);
            }
        }
        return new Roster(cut, left, more);
    }

    public interface Stretch {
        void accept(int partition, int fromNumber, int toNumber);
    }

    /** For a scan, says which units are of which partition, without making them. */
    public void forEachPartition(Stretch stretch) {
        bundles.forEach(bundle -> stretch.accept(bundle.partition(), bundle.first, bundle.first + bundle.size));
    }

    /** All the work that is not a scan of stored segments. */
    public Stream<Work> spelledWork() {
        return bundles.stream()
                .filter(bundle -> !bundle.isStored())
                .flatMap(bundle -> bundle.units().stream())
                .map(Unit::work);
    }

    /** Makes the units, and puts them in the order in which they should be done. */
    public Agenda agenda() {
        return agenda.get();
    }

    private static Bundle bundle(Listing.Named named, SegmentPage page, Listing.Cut cut) {
        Slice slice = new Slice(page, named.chosen() == null ? null : BitSet.valueOf(named.chosen()));
        List<Integer> replicas = slice.byReplicas().keySet().iterator().next();
        return new Bundle(named.first(), slice, replicas, named.whole(), cut.unitRows());
    }
}
