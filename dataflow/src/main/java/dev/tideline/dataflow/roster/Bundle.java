package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.protocol.Listing;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Units with consecutive numbers and the same replicas. Those of stored segments are made only when needed. */
final class Bundle {
    final int first;
    final int size;

    /** A node that can do them, which tells their cell. */
    final int lead;

    /** Null if the units were given as they are. */
    private final Slice slice;

    private final boolean whole;
    private final int unitRows;
    private volatile List<Unit> units;

    Bundle(int first, List<Unit> units) {
        this.first = first;
        this.size = units.size();
        List<Integer> replicas = units.getFirst().replicas();
        this.lead = replicas.isEmpty() ? 0 : replicas.getFirst();
        this.slice = null;
        this.whole = false;
        this.unitRows = 0;
        this.units = units;
    }

    Bundle(int first, Slice slice, List<Integer> replicas, boolean whole, int unitRows) {
        this.first = first;
        this.size = whole ? 1 : slice.pieces(unitRows);
        this.lead = lead(replicas);
        this.slice = slice;
        this.whole = whole;
        this.unitRows = unitRows;
    }

    /** Of replicas in rising order the middle one, since either of the others may be a distant stand-in. */
    static int lead(List<Integer> replicas) {
        return replicas.isEmpty() ? 0 : replicas.get(replicas.size() / 2);
    }

    int partition() {
        return isStored()
                ? slice.page().partition()
                : ((Work.Scan) units.getFirst().work()).partition();
    }

    boolean isStored() {
        return slice != null;
    }

    List<Unit> units() {
        if (units == null) {
            units = cut();
        }
        return units;
    }

    /** For each unit of stored segments, its segment, or the first if it has several. */
    List<Segment> segmentOfEachUnit() {
        if (whole) {
            return List.of(slice.segments().getFirst());
        }
        List<Segment> segments = new ArrayList<>(size);
        for (Segment segment : slice.segments()) {
            segments.addAll(Collections.nCopies(Math.ceilDiv(segment.rows(), unitRows), segment));
        }
        return segments;
    }

    Listing.Entry listed(boolean spelled) {
        if (spelled || slice == null) {
            return new Listing.Spelled(first, units());
        }
        long[] chosen = slice.chosen() == null ? null : slice.chosen().toLongArray();
        return new Listing.Named(first, slice.page().partition(), slice.page().digest(), chosen, whole);
    }

    /** One unit for segments of one partition that share their replicas. */
    static Unit together(List<Segment> segments) {
        List<Work.Morsel> morsels = segments.stream()
                .map(segment -> new Work.Morsel(segment.id(), segment.checksum(), 0, segment.rows()))
                .toList();
        return new Unit(
                new Work.Scan(segments.getFirst().partition(), morsels),
                segments.getFirst().replicas());
    }

    private List<Unit> cut() {
        List<Segment> segments = slice.segments();
        if (whole) {
            return List.of(together(segments));
        }
        List<Unit> made = new ArrayList<>(size);
        for (Segment segment : segments) {
            for (int from = 0; from < segment.rows(); from += unitRows) {
                int to = Math.min(from + unitRows, segment.rows());
                Work.Morsel morsel = new Work.Morsel(segment.id(), segment.checksum(), from, to);
                made.add(new Unit(new Work.Scan(segment.partition(), List.of(morsel)), segment.replicas()));
            }
        }
        return made;
    }
}
