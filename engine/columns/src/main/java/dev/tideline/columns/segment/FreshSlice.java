package dev.tideline.columns.segment;

import java.util.function.IntPredicate;

/**
 * What a node has of a fresh segment: all of it, or a file with only some partitions' rows.
 *
 * @param checksum under which that can be opened here, with the segment's own id
 * @param covers whether it has all of a partition's rows
 */
public record FreshSlice(long checksum, PartitionRuns runs, IntPredicate covers) {
    public static FreshSlice whole(long checksum, PartitionRuns runs) {
        return new FreshSlice(checksum, runs, _ -> true);
    }
}
