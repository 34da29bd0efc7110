package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs an {@link Operation.Tile}. */
record Tiling(Operation.Tile tiles, Sink out) implements Sink {

    @Override
    public void accept(Batch batch) {
        Batch rows = RowChecks.admit(tiles.table(), batch);
        int[] partitions = tiles.table().partitionsOf(rows);
        long[] numbers = stretchesOf(rows);
        int spacing = tiles.spacing();
        for (int row = 0; row < numbers.length; row++) {
            numbers[row] = (numbers[row] + (long) partitions[row] * tiles.stretches()) * spacing;
        }
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(numbers, null, rows.size()));
        out.accept(new Batch(rows.size(), columns));
    }

    @Override
    public void finish() {
        out.finish();
    }

    private long[] stretchesOf(Batch rows) {
        long[] stretches = new long[rows.size()];
        if (tiles.stretches() == 1) {
            return stretches;
        }
        if (tiles.orderedBy().isEmpty()) {
            long[] hashes = RowHash.of(rows.columns(), rows.size());
            Arrays.setAll(stretches, row -> Math.unsignedMultiplyHigh(hashes[row], tiles.stretches()));
            return stretches;
        }
        LongVector values = (LongVector) rows.column(tiles.orderedBy().get());
        for (int row = 0; row < stretches.length; row++) {
            int found = values.isNull(row) ? -1 : Arrays.binarySearch(tiles.bounds(), values.values()[row]);
            stretches[row] = found < 0 ? -found - 1 : found + 1;
        }
        return stretches;
    }
}
