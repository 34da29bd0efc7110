package dev.tideline.plan.placement;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.SegmentList.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What some scans read of one partition. */
record PartitionSize(List<Slice> slices) {
    static Collection<PartitionSize> of(List<SegmentList> scans) {
        Map<Integer, PartitionSize> partitions = new TreeMap<>();
        for (SegmentList scan : scans) {
            for (Slice slice : scan.slices()) {
                partitions
                        .computeIfAbsent(slice.page().partition(), _ -> new PartitionSize(new ArrayList<>()))
                        .slices
                        .add(slice);
            }
        }
        return partitions.values();
    }

    long rows() {
        long rows = 0;
        for (Slice slice : slices) {
            rows += slice.rows();
        }
        return rows;
    }

    /** Whether it is all on the same nodes, so that each of them could do any split of it. */
    boolean isTogether() {
        return slices.size() == 1 && slices.getFirst().page().isTogether()
                || slices.stream()
                                .flatMap(slice -> slice.byReplicas().keySet().stream())
                                .map(Set::copyOf)
                                .distinct()
                                .count()
                        == 1;
    }
}
