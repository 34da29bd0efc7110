package dev.tideline.plan.placement;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** What the scans of one stage read of each partition. */
final class PartitionSizes {
    private final Collection<PartitionSize> all;
    private final long rows;
    private final long mostRows;
    private final long usualRows;
    private final long mostEvenRows;

    /** @param partitions how many the tables have, whether or not the scans read them all */
    PartitionSizes(List<SegmentList> scans, int partitions, Capacity capacity) {
        this.all = PartitionSize.of(scans, partitions);
        long[] sorted = all.stream().mapToLong(PartitionSize::rows).sorted().toArray();
        int middle = sorted.length - 1 - partitions / 2;
        this.rows = LongStream.of(sorted).sum();
        this.mostRows = sorted.length == 0 ? 0 : sorted[sorted.length - 1];
        this.usualRows = sorted.length == 0 ? 0 : sorted[sorted.length / 2];
        long mostForOneCore = rows / capacity.nodes() / Math.max(1, capacity.coresPerNode() / 2);
        this.mostEvenRows = (middle < 0 ? 0 : sorted[middle]) + Math.max(capacity.mostSplitRows(), mostForOneCore);
    }

    Collection<PartitionSize> all() {
        return all;
    }

    long mostRows() {
        return mostRows;
    }

    /** The largest partition's part of all the rows. */
    double largestShare() {
        return (double) mostRows / Math.max(1, rows);
    }

    /** Likewise for the median of those that are read. */
    double usualShare() {
        return (double) usualRows / Math.max(1, rows);
    }

    /** The part of the rows that is in segments without tiles. One partition stands for all. */
    double untiledShare() {
        PartitionSize any = all.stream().findFirst().orElse(null);
        if (any == null || any.rows() <= Segment.MOST_UNTILED_ROWS) {
            return 1;
        }
        return any.slices().stream()
                        .flatMapToInt(slice -> IntStream.of(slice.rowCounts()))
                        .filter(rows -> rows <= Segment.MOST_UNTILED_ROWS)
                        .asDoubleStream()
                        .sum()
                / any.rows();
    }

    /**
     * Hashing fills partitions evenly, so what one has beyond the median belongs to a few keys, which no key range can
     * divide. It is hot if that is more than a node's share of all the rows, or twice a core's.
     */
    boolean isHot(PartitionSize partition) {
        return partition.rows() > mostEvenRows;
    }

    boolean canStayInPlace(PartitionSize partition) {
        return !isHot(partition) && partition.isTogether();
    }
}
