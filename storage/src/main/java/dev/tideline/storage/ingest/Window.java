package dev.tideline.storage.ingest;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.WideVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The latest batches of a write, sorted by partition without being copied. Dealing rows out one by
 * one to 800 partitions misses the processor's cache for every value; dealing them in runs does not.
 */
final class Window {
    interface Runs {
        /** The rows at positions {@code from} to {@code to} are the partition's, in arrival order. */
        void accept(int partition, int from, int to);
    }

    private static final int FULL_ROWS = 1 << 16;
    private static final long FULL_BYTES = 8 << 20;

    private final int partitions;
    private final List<Batch> batches = new ArrayList<>();
    private final List<int[]> partitionsOfRows = new ArrayList<>();
    private int rows;
    private long bytes;
    private int[] batchAt;
    private int[] rowAt;
    private long[] bytesAt;
    private Vector[][] vectorsOfColumn;

    Window(int partitions) {
        this.partitions = partitions;
    }

    void add(Batch batch, int[] partitionOfRow) {
        batches.add(batch);
        partitionsOfRows.add(partitionOfRow);
        rows += batch.size();
        bytes += Batches.bytes(batch);
    }

    boolean isFull() {
        return rows >= FULL_ROWS || bytes >= FULL_BYTES;
    }

    /** What the batches take in memory. */
    long bytes() {
        return bytes;
    }

    /** Sorts the rows by counting, which gives each a position. */
    void forEachRun(Runs runs) {
        if (rows == 0) {
            return;
        }
        int[] next = new int[partitions + 1];
        for (int[] partitionOfRow : partitionsOfRows) {
            for (int partition : partitionOfRow) {
                next[partition + 1]++;
            }
        }
        for (int partition = 0; partition < partitions; partition++) {
            next[partition + 1] += next[partition];
        }
        int[] starts = next.clone();
        batchAt = new int[rows];
        rowAt = new int[rows];
        bytesAt = new long[rows];
        vectorsOfColumn = new Vector[batches.getFirst().columns().size()][batches.size()];
        for (int batch = 0; batch < batches.size(); batch++) {
            place(batch, next);
        }
        for (int partition = 0; partition < partitions; partition++) {
            if (starts[partition] < starts[partition + 1]) {
                runs.accept(partition, starts[partition], starts[partition + 1]);
            }
        }
    }

    /** What the row at a position takes in builders. */
    long bytesAt(int position) {
        return bytesAt[position];
    }

    void copy(int from, int to, VectorBuilder[] builders) {
        for (int column = 0; column < builders.length; column++) {
            Vector[] vectors = vectorsOfColumn[column];
            VectorBuilder builder = builders[column];
            for (int position = from; position < to; position++) {
                builder.add(vectors[batchAt[position]], rowAt[position]);
            }
        }
    }

    private void place(int index, int[] next) {
        Batch batch = batches.get(index);
        long[] rowBytes = rowBytes(batch);
        int[] partitionOfRow = partitionsOfRows.get(index);
        for (int row = 0; row < partitionOfRow.length; row++) {
            int position = next[partitionOfRow[row]]++;
            batchAt[position] = index;
            rowAt[position] = row;
            bytesAt[position] = rowBytes[row];
        }
        for (int column = 0; column < vectorsOfColumn.length; column++) {
            vectorsOfColumn[column][index] = batch.column(column);
        }
    }

    private static long[] rowBytes(Batch batch) {
        long[] rowBytes = new long[batch.size()];
        Arrays.fill(
                rowBytes,
                batch.columns().stream()
                        .mapToLong(column -> column instanceof WideVector ? 2 * Long.BYTES : Long.BYTES)
                        .sum());
        for (Vector column : batch.columns()) {
            if (column instanceof TextVector text) {
                for (int row = 0; row < rowBytes.length; row++) {
                    rowBytes[row] += text.isNull(row) ? 0 : text.dictionary().length(text.codes()[row]);
                }
            }
        }
        return rowBytes;
    }
}
