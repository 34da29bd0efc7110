package dev.tideline.bench.oracle;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;

/** Some events, as an array for each {@link EventField}. */
final class Events {
    private final Map<EventField, long[]> columns = new EnumMap<>(EventField.class);
    private final Map<EventField, LongSummaryStatistics> bounds = new EnumMap<>(EventField.class);

    Events(Function<EventField, long[]> values) {
        for (EventField field : EventField.values()) {
            long[] column = values.apply(field);
            columns.put(field, column);
            bounds.put(field, Arrays.stream(column).summaryStatistics());
        }
    }

    long[] column(EventField field) {
        return requireNonNull(columns.get(field));
    }

    /** The positions of the events that meet all the conditions. */
    int[] select(List<FieldRange> conditions) {
        for (FieldRange range : conditions) {
            if (bounds(range).getMax() < range.from() || bounds(range).getMin() >= range.to()) {
                return new int[0];
            }
        }
        int count = column(EventField.SHIPMENT).length;
        int[] rows = new int[count];
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        for (FieldRange range : conditions) {
            if (bounds(range).getMin() < range.from() || bounds(range).getMax() >= range.to()) {
                count = narrow(rows, count, column(range.field()), range.from(), range.to());
            }
        }
        return Arrays.copyOf(rows, count);
    }

    private LongSummaryStatistics bounds(FieldRange range) {
        return requireNonNull(bounds.get(range.field()));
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
