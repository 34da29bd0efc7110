package dev.tideline.columns.segment;

import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Where each partition's rows are in a fresh segment. It is worked out from the keys, so it holds in any order of rows. */
public final class PartitionRuns {
    /** Is told of the rows from one position up to, but not including, another. */
    public interface Rows {
        void accept(int fromRow, int toRow);
    }

    /** Each run's first row, and then the segment's end. */
    private final int[] starts;
    /** For each run its partition, above its index, in rising order. */
    private final long[] byPartition;

    private PartitionRuns(int[] starts, int[] partitions) {
        this.starts = starts;
        this.byPartition = IntStream.range(0, partitions.length)
                .mapToLong(run -> (long) partitions[run] << Integer.SIZE | run)
                .sorted()
                .toArray();
    }

    /** Reads the columns of the partition key. */
    public static PartitionRuns of(SegmentReader segment, Table table) {
        IntStream.Builder starts = IntStream.builder();
        IntStream.Builder partitions = IntStream.builder();
        int row = 0;
        int last = -1;
        for (int stripe = 0; stripe < segment.stripes(); stripe++) {
            List<Vector> key = new ArrayList<>();
            for (int column : table.partitionKey()) {
                key.add(Batches.concatenate(segment.readColumn(stripe, column)).column(0));
            }
            for (long hash : RowHash.of(key, key.getFirst().size())) {
                int partition = RowHash.partition(hash, table.partitions());
                if (partition != last) {
                    starts.add(row);
                    partitions.add(partition);
                    last = partition;
                }
                row++;
            }
        }
        return new PartitionRuns(
                starts.add(row).build().toArray(), partitions.build().toArray());
    }

    public void forEach(int partition, Rows rows) {
        int found = Arrays.binarySearch(byPartition, (long) partition << Integer.SIZE);
        for (int at = found < 0 ? -found - 1 : found;
                at < byPartition.length && byPartition[at] >>> Integer.SIZE == partition;
                at++) {
            int run = (int) byPartition[at];
            rows.accept(starts[run], starts[run + 1]);
        }
    }
}
