package dev.tideline.dataflow.layout;

import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A table read for a step that needs all of a partition's rows together.
 *
 * @param whole a split for each partition that can be one, largest first
 * @param scattered the partitions that are too large for a split, or are stored in several places
 */
record PartitionRead(Pipeline whole, TableRead scattered) {
    /** @param chain filters and projections over a scan */
    static PartitionRead of(Plan chain, Layout layout) {
        TableRead read = TableRead.chain(chain, layout);
        Map<Integer, List<Slice>> partitions = new TreeMap<>();
        for (Slice slice : read.segments().slices()) {
            partitions
                    .computeIfAbsent(slice.page().partition(), _ -> new ArrayList<>())
                    .add(slice);
        }
        // With about as many nodes as partitions, a node's share is a whole partition in any case.
        long usual = layout.query.sizes().mostSplitRows();
        long mostRows = Math.clamp(read.segments().rows() * 3 / 2 / layout.query.nodeCount(), usual, 2 * usual);
        List<List<Slice>> whole = new ArrayList<>();
        List<Slice> scattered = new ArrayList<>();
        for (List<Slice> partition : partitions.values()) {
            if (rows(partition) <= mostRows && sharesReplicas(partition)) {
                whole.add(partition);
            } else {
                scattered.addAll(partition);
            }
        }
        return new PartitionRead(read.byPartition(whole), read.only(scattered));
    }

    private static long rows(List<Slice> partition) {
        long rows = 0;
        for (Slice slice : partition) {
            rows += slice.rows();
        }
        return rows;
    }

    private static boolean sharesReplicas(List<Slice> partition) {
        return partition.size() == 1 && partition.getFirst().page().isTogether()
                || partition.stream()
                                .flatMap(slice -> slice.byReplicas().keySet().stream())
                                .distinct()
                                .count()
                        == 1;
    }
}
