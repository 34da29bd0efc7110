package dev.tideline.columns.table;

import dev.tideline.columns.table.SegmentPage.Placed;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Some of a table's segments, in the order in which their rows arrived. They are unpacked only when one is asked for,
 * so code that must be quick on a huge table goes by {@link #slices}.
 */
public final class SegmentList extends AbstractList<Segment> implements RandomAccess {
    /**
     * Some of a page's segments.
     *
     * @param chosen their positions in the page; null for all
     */
    public record Slice(SegmentPage page, BitSet chosen) {
        public static Slice whole(SegmentPage page) {
            return new Slice(page, null);
        }

        public int size() {
            return chosen == null ? page.size() : chosen.cardinality();
        }

        public long rows() {
            if (chosen == null) {
                return page.rows();
            }
            int[] all = page.rowCounts();
            long rows = 0;
            for (int index = chosen.nextSetBit(0); index >= 0; index = chosen.nextSetBit(index + 1)) {
                rows += all[index];
            }
            return rows;
        }

        /** Perhaps not a copy. */
        public int[] rowCounts() {
            int[] all = page.rowCounts();
            return chosen == null
                    ? all
                    : chosen.stream().map(index -> all[index]).toArray();
        }

        public List<Segment> segments() {
            List<Segment> segments = new ArrayList<>(size());
            for (Placed entry : entries()) {
                segments.add(entry.segment());
            }
            return segments;
        }

        /** Splits it by the nodes, in rising order, that hold the segments. Usually that unpacks nothing. */
        public Map<List<Integer>, Slice> byReplicas() {
            if (page.isTogether()) {
                return Map.of(page.holders(), this);
            }
            Map<List<Integer>, Slice> parts = new LinkedHashMap<>();
            List<Segment> all = page.segments();
            for (int index = 0; index < all.size(); index++) {
                if (chosen == null || chosen.get(index)) {
                    parts.computeIfAbsent(
                                    all.get(index).replicas().stream().sorted().toList(),
                                    _ -> new Slice(page, new BitSet()))
                            .chosen()
                            .set(index);
                }
            }
            return parts;
        }

        private List<Placed> entries() {
            List<Placed> all = page.keptEntries();
            return chosen == null ? all : chosen.stream().mapToObj(all::get).toList();
        }
    }

    private final List<Slice> slices;
    private final BitSet partitions;
    private final int size;
    private final SegmentList lasting;
    private final Map<Object, Object> derived = new ConcurrentHashMap<>();
    private volatile Segment[] unpacked;

    /** None of them may be fresh. */
    public SegmentList(List<Slice> slices) {
        this(slices, new BitSet());
        if (!freshSlices().isEmpty()) {
            throw new IllegalArgumentException("Fresh segments are listed with the partitions that are wanted of them");
        }
    }

    /** @param partitions those whose rows are wanted of the fresh segments. It must not change afterwards. */
    public SegmentList(List<Slice> slices, BitSet partitions) {
        this(slices, partitions, null);
    }

    private SegmentList(List<Slice> slices, BitSet partitions, SegmentList lasting) {
        this.lasting = lasting == null ? this : lasting;
        this.partitions = partitions;
        this.slices = slices;
        this.size = slices.stream().mapToInt(Slice::size).sum();
    }

    /** These segments, none of which is fresh, and then some that are. */
    SegmentList withFresh(List<Slice> fresh) {
        if (fresh.isEmpty()) {
            return this;
        }
        List<Slice> all = new ArrayList<>(slices);
        all.addAll(fresh);
        return new SegmentList(all, partitions, this);
    }

    /** Its first slices, as a list that outlives small commits, so that what is {@linkplain #derived derived} from it does too. Or else itself. */
    public SegmentList lasting() {
        return lasting;
    }

    /** Those that follow the {@link #lasting} ones. */
    public List<Slice> passing() {
        return slices.subList(lasting.slices.size(), slices.size());
    }

    /**
     * Something that depends only on these segments and the key. It is kept as long as the list is, which for a whole
     * table of moderate size is until its partitions change, or until the heap needs the room.
     */
    public <T> T derived(Object key, Class<T> type, Supplier<T> make) {
        return type.cast(derived.computeIfAbsent(key, _ -> make.get()));
    }

    /** By partition, and within each in arrival order. The fresh ones come last. */
    public List<Slice> slices() {
        return slices;
    }

    /** Those that lie within one partition. */
    public List<Slice> dealtSlices() {
        return slices.stream().filter(slice -> !slice.page().isFresh()).toList();
    }

    public List<Slice> freshSlices() {
        return slices.stream().filter(slice -> slice.page().isFresh()).toList();
    }

    /** The partitions that may have wanted rows in its fresh segments. */
    public IntStream freshPartitions() {
        return freshSlices().isEmpty() ? IntStream.empty() : partitions.stream();
    }

    public long rows() {
        return slices.stream().mapToLong(Slice::rows).sum();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Segment get(int index) {
        if (unpacked == null) {
            List<Placed> entries = new ArrayList<>(size);
            slices.forEach(slice -> entries.addAll(slice.entries()));
            entries.sort(Comparator.comparingLong(Placed::place));
            unpacked = entries.stream().map(Placed::segment).toArray(Segment[]::new);
        }
        return unpacked[index];
    }
}
