package dev.tideline.columns.segment;

import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Where each partition's rows are in a fresh segment, or in a slice of one. It is worked out from the keys, so it holds in any order of rows. */
public final class PartitionRuns {
    /** Is told of the rows from one position up to, but not including, another. */
    public interface Rows {
        /** In the whole segment, they are {@code leftOut} positions later than in a slice. */
        void accept(int fromRow, int toRow, int leftOut);
    }

    /**
     * The runs of a segment or of a slice of it, in the order of their rows.
     *
     * @param origins where each begins in the whole segment
     */
    @SuppressWarnings("ArrayRecordComponent") // It is only a message.
    public record Layout(int[] partitions, int[] origins, int[] lengths) {
        public Layout {
            if (origins.length != partitions.length || lengths.length != partitions.length) {
                throw new MalformedException("Runs of rows are incomplete");
            }
        }

        /** In the whole segment, in rising order. */
        public int[] positions() {
            int[] positions = new int[IntStream.of(lengths).sum()];
            for (int run = 0, at = 0; run < lengths.length; run++) {
                for (int row = 0; row < lengths[run]; row++) {
                    positions[at++] = origins[run] + row;
                }
            }
            return positions;
        }

        /** That of a slice with only these partitions. */
        public Layout keeping(BitSet wanted) {
            int[] runs = IntStream.range(0, partitions.length)
                    .filter(run -> wanted.get(partitions[run]))
                    .toArray();
            return new Layout(pick(partitions, runs), pick(origins, runs), pick(lengths, runs));
        }

        private static int[] pick(int[] values, int[] indexes) {
            int[] picked = new int[indexes.length];
            Arrays.setAll(picked, index -> values[indexes[index]]);
            return picked;
        }
    }

    private final Layout layout;

    /** Each run's first row, and then the segment's end. */
    private final int[] starts;
    /** For each run its partition, above its index, in rising order. */
    private final long[] byPartition;

    public PartitionRuns(Layout layout) {
        int runs = layout.partitions().length;
        this.layout = layout;
        this.starts = new int[runs + 1];
        this.byPartition = new long[runs];
        for (int run = 0; run < runs; run++) {
            starts[run + 1] = starts[run] + layout.lengths()[run];
            byPartition[run] = (long) layout.partitions()[run] << Integer.SIZE | run;
        }
        Arrays.sort(byPartition);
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
        int[] edges = starts.add(row).build().toArray();
        int[] lengths = new int[edges.length - 1];
        Arrays.setAll(lengths, run -> edges[run + 1] - edges[run]);
        return new PartitionRuns(
                new Layout(partitions.build().toArray(), Arrays.copyOf(edges, lengths.length), lengths));
    }

    public Layout layout() {
        return layout;
    }

    /** Where those of the whole segment's rows are that this has. */
    public RowSet placesOf(RowSet ofWhole) {
        int runs = byPartition.length;
        if (ofWhole.isEmpty() || (runs > 0 && layout.origins()[runs - 1] == starts[runs - 1])) {
            return ofWhole;
        }
        int[] positions = layout.positions();
        IntPredicate isAmong = ofWhole.inRisingOrder();
        return RowSet.of(IntStream.range(0, positions.length).filter(row -> isAmong.test(positions[row])));
    }

    public void forEach(int partition, Rows rows) {
        int found = Arrays.binarySearch(byPartition, (long) partition << Integer.SIZE);
        for (int at = found < 0 ? -found - 1 : found;
                at < byPartition.length && byPartition[at] >>> Integer.SIZE == partition;
                at++) {
            int run = (int) byPartition[at];
            rows.accept(starts[run], starts[run + 1], layout.origins()[run] - starts[run]);
        }
    }
}
