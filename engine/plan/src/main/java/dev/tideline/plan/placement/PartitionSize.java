package dev.tideline.plan.placement;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.SegmentList.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What some scans read of one partition.
 *
 * @param freshRows an even share of the rows in fresh segments, which are not among the slices
 */
record PartitionSize(int number, List<Slice> slices, long freshRows) {
    static Collection<PartitionSize> of(List<SegmentList> scans, int count) {
        Map<Integer, PartitionSize> partitions = new TreeMap<>();
        for (SegmentList scan : scans) {
            for (Slice slice : scan.dealtSlices()) {
                partitions
                        .computeIfAbsent(slice.page().partition(), PartitionSize::empty)
                        .slices
                        .add(slice);
            }
            long fresh = scan.freshSlices().stream().mapToLong(Slice::rows).sum();
            scan.freshPartitions().forEach(number -> {
                PartitionSize known = partitions.getOrDefault(number, empty(number));
                partitions.put(
                        number, new PartitionSize(number, known.slices, known.freshRows + Math.ceilDiv(fresh, count)));
            });
        }
        return partitions.values();
    }

    private static PartitionSize empty(int number) {
        return new PartitionSize(number, new ArrayList<>(), 0);
    }

    long rows() {
        long rows = freshRows;
        for (Slice slice : slices) {
            rows += slice.rows();
        }
        return rows;
    }

    /** Whether it is all on the same nodes, so that each of them could do any split of it. Fresh rows come to any node. */
    boolean isTogether() {
        return slices.size() == 1 && slices.getFirst().page().isTogether()
                || slices.stream()
                                .flatMap(slice -> slice.byReplicas().keySet().stream())
                                .map(Set::copyOf)
                                .distinct()
                                .count()
                        <= 1;
    }
}
