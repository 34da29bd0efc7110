package dev.tideline.bench.workload;

import dev.tideline.columns.Batch;
import java.util.List;
import java.util.function.Consumer;

public record GeneratedTable(String name, long rows, List<Generator> columns) {
    private static final int BATCH_ROWS = 1 << 15;

    /** Gives one of several equal runs of consecutive rows. */
    public void generate(int slice, int slices, Consumer<Batch> out) {
        long end = rows * (slice + 1) / slices;
        for (long row = rows * slice / slices; row < end; row += BATCH_ROWS) {
            long first = row;
            int count = (int) Math.min(BATCH_ROWS, end - row);
            out.accept(new Batch(
                    count,
                    columns.stream()
                            .map(column -> column.generate(first, count))
                            .toList()));
        }
    }
}
