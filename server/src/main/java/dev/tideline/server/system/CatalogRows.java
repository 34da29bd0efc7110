package dev.tideline.server.system;

import dev.tideline.columns.Column;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.table.Table;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one table of pg_catalog, one for each of some things. A value is worked out only if a query reads it. */
final class CatalogRows<T> {
    /** Gives a boxed value, a Boolean, an Integer or a list. It is called on any thread, so it reads only what is immutable. */
    interface Cell<T> {
        @Nullable
        Object of(T thing);
    }

    private final List<T> things;
    private final Map<String, Cell<T>> cells = new HashMap<>();

    private CatalogRows(List<T> things) {
        this.things = things;
    }

    static <T> CatalogRows<T> of(Stream<T> things) {
        return new CatalogRows<>(things.toList());
    }

    CatalogRows<T> with(String column, Cell<T> cell) {
        cells.put(column, cell);
        return this;
    }

    /** Gives some columns, with spaces between their names, one value in every row. */
    CatalogRows<T> always(String columns, Object value) {
        Stream.of(columns.split(" ")).forEach(column -> cells.put(column, _ -> value));
        return this;
    }

    List<List<@Nullable Object>> shapedAs(Table shape) {
        if (!shape.columns().stream().map(Column::name).toList().containsAll(cells.keySet())) {
            throw new IllegalStateException(shape.name() + " lacks one of " + cells.keySet());
        }
        List<Cell<T>> columns = shape.columns().stream()
                .map(column -> cells.getOrDefault(column.name(), _ -> nothing(column)))
                .toList();
        return things.stream()
                .map(thing -> LazyRow.of(
                        columns.size(), column -> boxed(columns.get(column).of(thing))))
                .toList();
    }

    private static @Nullable Object boxed(@Nullable Object value) {
        return value instanceof List<?> elements
                ? PackedArray.of(elements.stream().map(SystemTable::boxed).toList())
                        .toString()
                : SystemTable.boxed(value);
    }

    private static @Nullable Object nothing(Column column) {
        if (column.nullable()) {
            return null;
        }
        return switch (column.type().layout()) {
            case LONG -> 0L;
            case DOUBLE -> 0.0;
            case WIDE -> BigInteger.ZERO;
            case TEXT -> column.type().isObjectId() ? ObjectIds.pack(0, null) : "";
        };
    }
}
