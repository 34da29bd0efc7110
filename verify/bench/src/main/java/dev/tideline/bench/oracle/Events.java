package dev.tideline.bench.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Some events, as an array for each {@link Field}. */
final class Events {
    private final long[][] columns;
    private final LongSummaryStatistics[] bounds;

    Events(long[][] columns) {
        this.columns = columns;
        this.bounds = Arrays.stream(columns)
                .map(column -> Arrays.stream(column).summaryStatistics())
                .toArray(LongSummaryStatistics[]::new);
    }

    long[] column(Field field) {
        return columns[field.ordinal()];
    }

    /** The positions of the events that meet all the conditions. */
    int[] select(List<Range> conditions) {
        for (Range range : conditions) {
            if (bounds(range).getMax() < range.from() || bounds(range).getMin() >= range.to()) {
                return new int[0];
            }
        }
        int count = columns[0].length;
        int[] rows = new int[count];
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        for (Range range : conditions) {
            if (bounds(range).getMin() < range.from() || bounds(range).getMax() >= range.to()) {
                count = narrow(rows, count, column(range.field()), range.from(), range.to());
            }
        }
        return Arrays.copyOf(rows, count);
    }

    private LongSummaryStatistics bounds(Range range) {
        return bounds[range.field().ordinal()];
    }

    private static int narrow(int[] rows, int count, long[] values, long from, long to) {
        int kept = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[kept] = row;
            kept += (values[row] >= from ? 1 : 0) & (values[row] < to ? 1 : 0);
        }
        return kept;
    }
}
