package dev.tideline.dataflow.layout;

import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table read for a step that needs all of a partition's rows together.
 *
 * @param whole a unit for each partition that can be one, largest first
 * @param scattered the partitions that are too large for a unit, or are stored in several places
 */
record PartitionRead(Pipeline whole, TableRead scattered) {
    /** @param chain filters and projections over a scan */
    static PartitionRead of(Plan chain, Layout layout) {
        TableRead read = TableRead.chain(chain, layout.snapshot);
        Map<Integer, List<Segment>> partitions = new TreeMap<>();
        read.segments()
                .forEach(segment -> partitions
                        .computeIfAbsent(segment.partition(), _ -> new ArrayList<>())
                        .add(segment));
        List<List<Segment>> whole = new ArrayList<>();
        List<Segment> scattered = new ArrayList<>();
        for (List<Segment> partition : partitions.values()) {
            if (rows(partition) <= layout.query.sizes().mostUnitRows() && sharesReplicas(partition)) {
                whole.add(partition);
            } else {
                scattered.addAll(partition);
            }
        }
        whole.sort(Comparator.comparingLong(partition -> -rows(partition)));
        return new PartitionRead(read.byPartition(whole), read.only(scattered));
    }

    private static boolean sharesReplicas(List<Segment> partition) {
        return partition.stream()
                .skip(1)
                .allMatch(segment -> Set.copyOf(segment.replicas())
                        .equals(Set.copyOf(partition.getFirst().replicas())));
    }

    private static long rows(List<Segment> partition) {
        long rows = 0;
        for (Segment segment : partition) {
            rows += segment.rows();
        }
        return rows;
    }
}
