package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.RowHash;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import java.util.ArrayList;
import java.util.List;

/** Rows in the order of their keys' buckets, so that a range of buckets is one run to copy. Immutable. */
final class Bucketed {
    /** Bucket {@code b} begins at row {@code starts[b]}. */
    private final int[] starts = new int[Buckets.COUNT + 1];

    private final Batch rows;

    Bucketed(List<Batch> batches, List<Integer> keys) {
        byte[] buckets =
                new byte[Math.toIntExact(batches.stream().mapToLong(Batch::size).sum())];
        int row = 0;
        for (Batch batch : batches) {
            for (long hash : RowHash.of(batch.columns(keys), batch.size())) {
                int bucket = Buckets.position(hash) / Buckets.WIDTH;
                buckets[row++] = (byte) bucket;
                starts[bucket + 1]++;
            }
        }
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            starts[bucket + 1] += starts[bucket];
        }
        rows = new RadixPartitioner(buckets, starts).deal(batches);
    }

    long bytes() {
        return Batches.bytes(rows);
    }

    int rows() {
        return rows.size();
    }

    int rowsIn(int from, int to) {
        return starts[to] - starts[from];
    }

    /** The rows of a range of buckets, in batches that stay in the processor's cache, and are never empty. */
    List<Batch> slice(int from, int to) {
        List<Batch> slice = new ArrayList<>();
        for (int row = starts[from]; row < starts[to]; row += Batch.USUAL_ROWS) {
            slice.add(Batches.slice(rows, row, Math.min(Batch.USUAL_ROWS, starts[to] - row)));
        }
        return slice;
    }
}
