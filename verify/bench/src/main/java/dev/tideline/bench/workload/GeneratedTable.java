package dev.tideline.bench.workload;

import dev.tideline.columns.Batch;
import java.util.List;
import java.util.function.Consumer;

/** @param work what it costs to generate the table, as a number of cheap rows; it decides how many threads share that */
public record GeneratedTable(String name, long rows, long work, Slices slices) {
    static final int BATCH_ROWS = 1 << 15;

    public interface Slices {
        /** Gives one of several nearly equal runs of consecutive rows. */
        void generate(int slice, int slices, Consumer<Batch> out);
    }

    public GeneratedTable(String name, long rows, Slices slices) {
        this(name, rows, rows, slices);
    }

    public GeneratedTable(String name, long rows, List<Generator> columns) {
        this(name, rows, new NumberedRows(rows, columns));
    }

    public void generate(int slice, int outOf, Consumer<Batch> out) {
        slices.generate(slice, outOf, out);
    }
}
