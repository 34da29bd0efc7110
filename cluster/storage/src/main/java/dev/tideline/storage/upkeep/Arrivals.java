package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** For rows whose last column has their {@linkplain dev.tideline.columns.segment.SegmentReader#isNumbered numbers}. */
final class Arrivals {
    private Arrivals() {}

    static LongStream numbers(Batch rows) {
        return Arrays.stream(((LongVector) rows.columns().getLast()).values(), 0, rows.size());
    }

    /** For rows whose numbers leave no gaps. */
    static Batch sorted(Batch rows) {
        long[] numbers = numbers(rows).toArray();
        long first = numbers(rows).min().orElse(0);
        int[] order = new int[numbers.length];
        for (int row = 0; row < numbers.length; row++) {
            order[(int) (numbers[row] - first)] = row;
        }
        return rows.gather(order, order.length);
    }

    static Batch shifted(Batch rows, long by) {
        long[] numbers = numbers(rows).map(number -> number + by).toArray();
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.set(columns.size() - 1, new LongVector(numbers, null, rows.size()));
        return new Batch(rows.size(), columns);
    }

    static Batch dropped(Batch rows) {
        return new Batch(
                rows.size(),
                List.copyOf(rows.columns().subList(0, rows.columns().size() - 1)));
    }

    /** All the rows of a file that fits in memory, as they arrived, without their numbers. */
    static List<Batch> inOrder(SegmentReader file) {
        return file.isNumbered()
                ? List.of(dropped(sorted(Batches.concatenateWithoutRepeats(IntStream.range(0, file.stripes())
                        .boxed()
                        .flatMap(stripe -> file.readNumbered(stripe).stream())
                        .toList()))))
                : file.readAll();
    }
}
