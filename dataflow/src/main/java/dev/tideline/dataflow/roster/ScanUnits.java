package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.protocol.Listing;
import dev.tideline.dataflow.protocol.Unit;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The units of a scan, numbered but not yet made. A large table has millions, and each is made only by the relay of
 * its own cell. Their numbers go by where they are stored, so that a cell's are consecutive.
 */
public final class ScanUnits extends AbstractList<Unit> {
    /** Small enough for its rows to stay in the processor's cache, and for a core to be shared fairly. */
    private static final int MORSEL_ROWS = 1 << 16;

    /** Beyond this, finer units would balance the load no better, and only cost more to schedule. */
    private static final int MOST_UNITS_PER_NODE = 512;

    private static final int MOST_MORSELS_PER_UNIT = 16;

    final Listing.Cut cut;
    final List<Bundle> bundles = new ArrayList<>();
    private final int[] firsts;
    private int size;
    private volatile Agenda agenda;

    private ScanUnits(Listing.Cut cut, List<Slice> slices, boolean whole, List<Unit> others) {
        this.cut = cut;
        List<Map.Entry<List<Integer>, Slice>> parts = new ArrayList<>();
        slices.forEach(slice -> parts.addAll(slice.byReplicas().entrySet()));
        parts.sort(Comparator.comparingInt(part -> Bundle.lead(part.getKey())));
        parts.forEach(part -> add(new Bundle(size, part.getValue(), part.getKey(), whole, cut.unitRows())));
        others.forEach(unit -> add(new Bundle(size, List.of(unit))));
        this.firsts = bundles.stream().mapToInt(bundle -> bundle.first).toArray();
    }

    /** A unit for each morsel, or for a few if there are very many. */
    public static ScanUnits byMorsel(List<Slice> slices, int order, int nodeCount) {
        // An estimate will do, and unpacks no page.
        long rows = slices.stream()
                .mapToLong(slice ->
                        slice.page().rows() * slice.size() / slice.page().size())
                .sum();
        int morsels = Math.clamp(rows / nodeCount / MORSEL_ROWS / MOST_UNITS_PER_NODE, 1, MOST_MORSELS_PER_UNIT);
        return new ScanUnits(new Listing.Cut(morsels * MORSEL_ROWS, order), slices, false, List.of());
    }

    /** A unit for each partition, given as slices that share their replicas. */
    public static ScanUnits byPartition(List<List<Slice>> partitions) {
        List<Slice> single = new ArrayList<>();
        List<Unit> several = new ArrayList<>();
        for (List<Slice> partition : partitions) {
            if (partition.size() == 1) {
                single.add(partition.getFirst());
            } else {
                several.add(Bundle.together(partition.stream()
                        .flatMap(slice -> slice.segments().stream())
                        .toList()));
            }
        }
        return new ScanUnits(new Listing.Cut(0, Listing.Cut.LARGEST_FIRST), single, true, several);
    }

    public List<Segment> segmentOfEachUnit() {
        List<Segment> segments = new ArrayList<>(size);
        bundles.forEach(bundle -> segments.addAll(bundle.segmentOfEachUnit()));
        return segments;
    }

    @Override
    public Unit get(int number) {
        int found = Arrays.binarySearch(firsts, number);
        Bundle bundle = bundles.get(found < 0 ? -found - 2 : found);
        return bundle.units().get(number - bundle.first);
    }

    @Override
    public int size() {
        return size;
    }

    /** For a coordinator that schedules them all itself. */
    Agenda agenda() {
        if (agenda == null) {
            agenda = Agenda.of(bundles, new BitSet(), cut.order());
        }
        return agenda;
    }

    private void add(Bundle bundle) {
        if (bundle.size > 0) {
            bundles.add(bundle);
            size += bundle.size;
        }
    }
}
