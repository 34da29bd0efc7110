package dev.tideline.bench.workload;

import static dev.tideline.bench.workload.GeneratedTable.BATCH_ROWS;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Rows whose every column is a function of the row number, so that any of them can be made without the others. */
public record NumberedRows(long rows, List<Generator> columns) implements GeneratedTable.Slices {
    /** Few enough keys to stay in the processor's nearest cache while they are hashed. */
    private static final int KEYS_AT_ONCE = 1 << 10;

    @Override
    public void generate(int slice, int slices, Consumer<Batch> out) {
        numberRows(slice, slices, BATCH_ROWS, (numbers, count) -> out.accept(batch(numbers, count)));
    }

    /** Gives only the slice's rows in the wanted partitions. The others cost no more than their keys. */
    public void generate(int slice, int slices, boolean[] wanted, Consumer<Batch> out) {
        long[] kept = new long[BATCH_ROWS];
        int[] size = {0};
        numberRows(slice, slices, KEYS_AT_ONCE, (numbers, count) -> {
            int[] partitions = partitions(numbers, count, wanted.length);
            for (int row = 0; row < count; row++) {
                if (wanted[partitions[row]]) {
                    kept[size[0]++] = numbers[row];
                }
            }
            if (size[0] > BATCH_ROWS - KEYS_AT_ONCE) {
                out.accept(batch(kept, size[0]));
                size[0] = 0;
            }
        });
        if (size[0] > 0) {
            out.accept(batch(kept, size[0]));
        }
    }

    /** Where these rows belong, in a table that is partitioned by its first column. */
    public int[] partitions(long[] numbers, int count, int partitions) {
        long[] hashes = RowHash.of(List.of(columns.getFirst().generate(numbers, count)), count);
        int[] places = new int[count];
        for (int row = 0; row < count; row++) {
            places[row] = RowHash.partition(hashes[row], partitions);
        }
        return places;
    }

    private void numberRows(int slice, int slices, int atOnce, ObjIntConsumer<long[]> out) {
        long[] numbers = new long[atOnce];
        long end = rows * (slice + 1) / slices;
        for (long row = rows * slice / slices; row < end; row += atOnce) {
            for (int offset = 0; offset < atOnce; offset++) {
                numbers[offset] = row + offset;
            }
            out.accept(numbers, (int) Math.min(atOnce, end - row));
        }
    }

    /** The rows that have these numbers. */
    public Batch batch(long[] numbers, int count) {
        return new Batch(
                count,
                columns.stream().map(column -> column.generate(numbers, count)).toList());
    }
}
