package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps each partition's groups, or windows, apart, and finishes them as soon as that partition is merged. */
final class PartitionSeal {
    private final Table table;
    private final List<Integer> keyColumns;
    private final List<Segment> segmentOfSplit;
    private final Supplier<Sink> newOperators;
    private final int[] unmergedSplits;
    private final Map<Integer, Sink> open = new HashMap<>();

    PartitionSeal(Table table, List<Integer> keyColumns, List<Segment> segmentOfSplit, Supplier<Sink> newOperators) {
        this.table = table;
        this.keyColumns = keyColumns;
        this.segmentOfSplit = segmentOfSplit;
        this.newOperators = newOperators;
        this.unmergedSplits = new int[table.partitions()];
        segmentOfSplit.forEach(segment -> unmergedSplits[segment.partition()]++);
    }

    void add(Batch partials) {
        long[] hashes = RowHash.of(partials.columns(keyColumns), partials.size());
        long[] order = new long[partials.size()];
        Arrays.setAll(order, row -> (long) RowHash.partition(hashes[row], table.partitions()) << 32 | row);
        Arrays.sort(order);
        int[] rows = new int[partials.size()];
        for (int next = 0; next < order.length; ) {
            int partition = (int) (order[next] >>> 32);
            int count = 0;
            while (next < order.length && order[next] >>> 32 == partition) {
                rows[count++] = (int) order[next++];
            }
            // An idempotent piece may repeat a partition that has left already.
            if (unmergedSplits[partition] > 0) {
                open.computeIfAbsent(partition, _ -> newOperators.get()).accept(partials.gather(rows, count));
            }
        }
    }

    void merged(int[] splits) {
        for (int split : splits) {
            int partition = segmentOfSplit.get(split).partition();
            if (--unmergedSplits[partition] == 0 && open.containsKey(partition)) {
                open.remove(partition).finish();
            }
        }
    }
}
