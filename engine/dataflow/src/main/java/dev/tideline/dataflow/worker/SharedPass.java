package dev.tideline.dataflow.worker;

import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * What all of a node's jobs have yet to read from its disks. When one begins a morsel, the others that want the same columns
 * of it begin it too, and so get the same chunks. Splits give the same result in any order, so a scan joins wherever the
 * others are, and reads the rest later. Its lock guards it, and every job's {@link ReadOrder}.
 */
final class SharedPass {
    /** What is read ahead may take this part of the pool. Beyond that, a job reads only what a core is waiting for. */
    private static final int PART_OF_POOL = 3;

    /** The system's cache is trusted to hold so many of the latest morsels of each disk. */
    private static final int MORSELS_REMEMBERED = 8;

    private record Place(long segment, long checksum, int fromRow, int toRow) {
        static Place of(MorselRead read) {
            return of(read.morsel);
        }

        static Place of(SplitData.Morsel morsel) {
            return new Place(morsel.segment(), morsel.checksum(), morsel.fromRow(), morsel.toRow());
        }
    }

    final SegmentSource segments;
    final Executor readers;
    final int cores;

    private final long mostHeldBytes;
    private final Map<Place, List<MorselRead>> reads = new HashMap<>();

    /** With their heavy columns, the latest last. */
    private final SequencedMap<Place, BitSet> latelyRead = new LinkedHashMap<>();

    private long heldBytes;
    private final Set<ReadOrder> jobs = new LinkedHashSet<>();

    SharedPass(SegmentSource segments, Executor readers, int cores, long poolBytes) {
        this.segments = segments;
        this.readers = readers;
        this.cores = cores;
        this.mostHeldBytes = poolBytes / PART_OF_POOL;
    }

    void add(MorselRead read) {
        reads.computeIfAbsent(Place.of(read), _ -> new ArrayList<>(2)).add(read);
    }

    void remove(MorselRead read) {
        reads.computeIfPresent(Place.of(read), (_, all) -> all.remove(read) && all.isEmpty() ? null : all);
    }

    /** Other jobs' reads of the same rows, which have enough columns in common with it. */
    List<MorselRead> companyOf(MorselRead read) {
        List<MorselRead> all = reads.getOrDefault(Place.of(read), List.of());
        return all.size() < 2
                ? List.of()
                : all.stream()
                        .filter(other -> other.order != read.order && other.order.sharesColumnsWith(read.order))
                        .toList();
    }

    /** A job has scanned a morsel from the disk, perhaps before it read ahead. Returns the reads that have missed it. */
    List<MorselRead> noteRead(SplitData.Morsel morsel, BitSet heavyColumns) {
        latelyRead.putLast(Place.of(morsel), heavyColumns);
        if (latelyRead.size() > MORSELS_REMEMBERED * segments.diskCount()) {
            latelyRead.pollFirstEntry();
        }
        return reads.getOrDefault(Place.of(morsel), List.of()).stream()
                .filter(this::wasLatelyRead)
                .toList();
    }

    /** Whether it would probably cost the disk nothing, if it were made now. */
    boolean wasLatelyRead(MorselRead read) {
        BitSet columns = latelyRead.get(Place.of(read));
        return columns != null && read.order.wantsAnyOf(columns);
    }

    void countHeld(long moreBytes) {
        heldBytes += moreBytes;
    }

    boolean hasRoom() {
        return heldBytes < mostHeldBytes;
    }

    /** One that was alone now has company, and so a reason to ask for all its splits. */
    void enter(ReadOrder job) {
        if (jobs.size() == 1) {
            jobs.iterator().next().wake();
        }
        jobs.add(job);
    }

    void leave(ReadOrder job) {
        jobs.remove(job);
    }

    int jobs() {
        return jobs.size();
    }

    /** A job's part of so many reads, among those that have any to make. */
    int shareOf(int reads) {
        return Math.ceilDiv(reads, Math.max(1, jobs.size()));
    }
}
