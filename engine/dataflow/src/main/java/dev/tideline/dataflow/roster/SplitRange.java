package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.protocol.RowCut;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitListing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Splits with consecutive numbers and the same replicas. Those of stored segments are made only when needed. */
final class SplitRange {
    final int first;
    final int size;

    /** A node that can do them, which tells their cell. */
    final int lead;

    /** Empty unless there is a {@link #slice}. */
    private final List<Integer> replicas;

    /** Null if the splits were given as they are, or are key ranges. */
    private final Slice slice;

    /** Null unless they are key ranges. */
    private final ScannedPartition divided;

    private final boolean whole;
    private final RowCut rowCut;
    private volatile List<Split> splits;

    SplitRange(int first, List<Split> splits) {
        this.first = first;
        this.size = splits.size();
        List<Integer> nodes = splits.getFirst().replicas();
        this.lead = nodes.isEmpty() ? 0 : nodes.getFirst();
        this.replicas = List.of();
        this.slice = null;
        this.divided = null;
        this.whole = false;
        this.rowCut = RowCut.NONE;
        this.splits = splits;
    }

    SplitRange(int first, Slice slice, List<Integer> replicas, boolean whole, RowCut rowCut) {
        this(first, whole ? 1 : rowCut.count(slice.rowCounts()), slice, replicas, whole, rowCut);
    }

    SplitRange(int first, int size, Slice slice, List<Integer> replicas, boolean whole, RowCut rowCut) {
        this.first = first;
        this.size = size;
        this.lead = lead(replicas);
        this.replicas = replicas;
        this.slice = slice;
        this.divided = null;
        this.whole = whole;
        this.rowCut = rowCut;
    }

    SplitRange(int first, ScannedPartition divided, int ranges) {
        this.first = first;
        this.size = ranges;
        this.lead = lead(divided.replicas());
        this.replicas = List.of();
        this.slice = null;
        this.divided = divided;
        this.whole = false;
        this.rowCut = RowCut.NONE;
    }

    /** Of replicas in rising order the middle one, since either of the others may be a distant stand-in. */
    static int lead(List<Integer> replicas) {
        return replicas.isEmpty() ? 0 : replicas.get(replicas.size() / 2);
    }

    int partition() {
        if (divided != null) {
            return divided.number();
        }
        if (slice != null) {
            return slice.page().partition();
        }
        return splits.getFirst().work() instanceof SplitData.Scan scan ? scan.partition() : 0;
    }

    boolean isStored() {
        return slice != null || divided != null;
    }

    /** Whether its splits can be made a few at a time. Fresh ones must all come first. */
    boolean suitsCursor() {
        return slice != null && !whole && !slice.page().isFresh();
    }

    List<Integer> replicas() {
        return replicas;
    }

    List<Segment> segments() {
        return slice.segments();
    }

    /** No row has less in this column. */
    Object least(int column) {
        return slice.page().statistics(column).minimum();
    }

    int sizeWithout(BitSet counted) {
        return counted.isEmpty()
                ? size
                : size - counted.get(first, first + size).cardinality();
    }

    List<Split> splits() {
        if (splits == null) {
            splits = divided == null ? cut() : ScannedPartition.divided(divided.whole(), size);
        }
        return splits;
    }

    /** For each split of stored segments, its segment, or the first if it has several. */
    List<Segment> segmentOfEachSplit() {
        if (whole) {
            return List.of(slice.segments().getFirst());
        }
        List<Segment> segments = new ArrayList<>(size);
        List<Segment> all = slice.segments();
        rowCut.apply(slice.rowCounts(), (segment, _, _, split) -> {
            if (split == segments.size()) {
                segments.add(all.get(segment));
            }
        });
        return segments;
    }

    void tellUnread(BitSet read, boolean bySegment, ScanSplits.Unread unread) {
        BitSet own = read.get(first, first + size);
        if (own.cardinality() == size) {
            return;
        }
        long total = 0;
        List<Segment> segments = bySegment ? slice.segments() : List.of();
        long[] left = new long[slice.size()];
        rowCut.apply(slice.rowCounts(), (segment, from, to, split) -> left[segment] += own.get(split) ? 0 : to - from);
        for (int index = 0; index < left.length; index++) {
            long rows = left[index];
            total += rows;
            if (bySegment && rows > 0) {
                unread.accept(
                        partition(),
                        segments.get(index).statistics()::get,
                        leastLive(rows, segments.get(index).deleted().count()),
                        rows);
            }
        }
        if (!bySegment) {
            unread.accept(
                    partition(),
                    slice.page()::statistics,
                    leastLive(total, slice.page().deletedRows()),
                    total);
        }
    }

    /** All that are deleted may be among these rows. */
    private static long leastLive(long rows, long deleted) {
        return Math.max(0, rows - deleted);
    }

    /** For row ranges of stored segments. */
    SegmentRun run() {
        return new SegmentRun(slice, first, size, rowCut);
    }

    SplitListing.Entry listed(boolean spelled) {
        if (divided != null && !spelled) {
            return new SplitListing.Divided(first, divided.number(), size, divided.pages());
        }
        // A fresh page changes with each commit, so a relay would seldom have the very one.
        if (spelled || slice == null || slice.page().isFresh()) {
            return new SplitListing.Spelled(first, splits());
        }
        long[] chosen = slice.chosen() == null ? null : slice.chosen().toLongArray();
        return new SplitListing.Named(
                first, slice.page().partition(), slice.page().digest(), chosen, whole, size);
    }

    /** One split for segments of one partition that share their replicas. */
    static Split together(List<Segment> segments) {
        List<SplitData.Morsel> morsels =
                segments.stream().map(SplitData.Morsel::of).toList();
        return new Split(
                new SplitData.Scan(segments.getFirst().partition(), morsels),
                segments.getFirst().replicas());
    }

    private List<Split> cut() {
        List<Segment> segments = slice.segments();
        return whole ? List.of(together(segments)) : cut(segments, 0, size);
    }

    /** Makes some of its row ranges, counted from its first, and keeps none. */
    List<Split> cut(List<Segment> segments, int fromSplit, int toSplit) {
        List<Split> made = new ArrayList<>(toSplit - fromSplit);
        rowCut.apply(slice.rowCounts(), fromSplit, toSplit, (index, from, to, split) -> {
            Segment segment = segments.get(index);
            if (split == fromSplit + made.size()) {
                made.add(new Split(new SplitData.Scan(segment.partition(), new ArrayList<>(1)), segment.replicas()));
            }
            ((SplitData.Scan) made.getLast().work()).morsels().add(SplitData.Morsel.of(segment, from, to));
        });
        return made;
    }
}
