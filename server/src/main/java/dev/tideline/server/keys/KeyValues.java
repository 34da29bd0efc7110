package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A key's values as one object, equal for the rows that SQL holds to have the same key. */
public final class KeyValues {
    private KeyValues() {}

    /** Null if any of them is NULL, since such a row conflicts with none. */
    static @Nullable Object of(List<Integer> columns, List<? extends @Nullable Object> row) {
        if (columns.size() == 1) {
            return withoutMinusZero(row.get(columns.getFirst()));
        }
        List<Object> values = new ArrayList<>(columns.size());
        for (int column : columns) {
            Object value = withoutMinusZero(row.get(column));
            if (value == null) {
                return null;
            }
            values.add(value);
        }
        return values;
    }

    static Batch toBatch(Table table, List<Integer> columns, Collection<Object> keys) {
        return Batch.ofRows(
                columns.stream().map(column -> table.column(column).type()).toList(),
                keys.stream().map(KeyValues::listed).toList());
    }

    /** Of all the keys of these rows of a table, for {@link KeyLocks}. */
    static LongStream hashes(Table table, Batch rows) {
        return table.keys().stream().flatMapToLong(key -> {
            List<Vector> columns = rows.columns(key.columns());
            long[] hashes = RowHash.of(columns, rows.size());
            return IntStream.range(0, rows.size())
                    .filter(row -> columns.stream().noneMatch(column -> column.isNull(row)))
                    .mapToLong(row -> hashes[row] + key.columns().hashCode());
        });
    }

    /** As in {@code (id, day)=(7, 2027-01-05)}. */
    public static String print(Table table, List<Integer> columns, Object key) {
        List<?> values = listed(key);
        return "(%s)=(%s)"
                .formatted(
                        columns.stream()
                                .map(column -> table.column(column).name())
                                .collect(Collectors.joining(", ")),
                        IntStream.range(0, columns.size())
                                .mapToObj(index -> ValueText.format(
                                        table.column(columns.get(index)).type(), values.get(index)))
                                .collect(Collectors.joining(", ")));
    }

    static long textBytes(Object key) {
        long bytes = 0;
        for (Object value : listed(key)) {
            bytes += value instanceof String text ? text.length() : 0;
        }
        return bytes;
    }

    private static List<?> listed(Object key) {
        return key instanceof List<?> values ? values : List.of(key);
    }

    private static @Nullable Object withoutMinusZero(@Nullable Object value) {
        return value instanceof Double number && number == 0 ? (Object) 0.0 : value;
    }
}
