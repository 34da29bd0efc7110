package dev.tideline.columns.segment;

import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The segments that one node holds. */
@FunctionalInterface
public interface SegmentSource {
    /** Throws {@link SegmentUnavailableException} unless a copy with that checksum is here. */
    SegmentReader open(long id, long checksum);

    /** How many disks they lie on. It never changes while the node runs. */
    default int diskCount() {
        return 1;
    }

    /**
     * The disk, from 0, that {@link #open} would read now. It does not block. A segment may move at any time, so this is
     * only for sharing out reads. One that is borrowed or missing is on disk 0.
     */
    default int diskOf(long id, long checksum) {
        return 0;
    }

    /** It does not block. */
    default DiskLoad diskLoad() {
        return DiskLoad.IDLE;
    }

    /** Shuns for a while its disks that are far slower than those of other nodes. It does not block. */
    default void compareDisksWith(long usualBytesPerSecond) {}

    /** Has a segment copied here soon, if it is missing and only old snapshots list it. It does not wait. */
    default void recall(long id, long checksum) {}

    /** What has been computed from them. */
    default KeptStates states() {
        return KeptStates.NONE;
    }

    /**
     * Readies one partition's rows of a fresh segment, and probably its neighbours', so that they can be opened here for a while.
     * A source that can reach other nodes copies them if it must. Fails if no copy can be had.
     */
    default CompletableFuture<FreshSlice> borrow(
            Table table, long id, long checksum, List<Integer> holders, int partition) {
        return CompletableFuture.supplyAsync(
                () -> FreshSlice.whole(checksum, PartitionRuns.of(open(id, checksum), table)), Runnable::run);
    }
}
