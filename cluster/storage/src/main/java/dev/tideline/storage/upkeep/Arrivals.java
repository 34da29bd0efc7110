package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** For rows whose last column has their {@linkplain dev.tideline.columns.segment.SegmentReader#isNumbered numbers}. */
final class Arrivals {
    private Arrivals() {}

    static Batch shifted(Batch rows, long by) {
        long[] numbers = Arrays.copyOf(((LongVector) rows.columns().getLast()).values(), rows.size());
        Arrays.setAll(numbers, row -> numbers[row] + by);
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.set(columns.size() - 1, new LongVector(numbers, null, rows.size()));
        return new Batch(rows.size(), columns);
    }

    static Batch dropped(Batch rows) {
        return new Batch(
                rows.size(),
                List.copyOf(rows.columns().subList(0, rows.columns().size() - 1)));
    }
}
