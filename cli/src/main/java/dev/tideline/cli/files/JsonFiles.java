package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.files.JsonValues;
import dev.tideline.server.copy.ParsedRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a JSON file's objects into rows. Its columns are all the keys that any of them has, so it is read twice. */
final class JsonFiles {
    /** Beyond this, the keys are data, such as ids. */
    private static final int MAX_KEYS = 10_000;

    private JsonFiles() {}

    static void read(
            Path file, DataFiles.Content content, FileColumns columns, ReadOptions options, Consumer<Batch> out)
            throws IOException {
        List<String> keys = keys(file, content, (_, _) -> {});
        if (keys.isEmpty()) {
            JsonObjects.read(file, content, _ -> {
                throw new SqlException(SqlState.BAD_COPY_FORMAT, "no object has any of the table's columns");
            });
            return;
        }
        FileColumns.Reading reading = columns.byName(keys, out);
        List<Column> given = reading.mapping().given();
        List<JsonValues> conversions = given.stream()
                .map(column -> new JsonValues(column, options.values()))
                .toList();
        Map<Utf8Span, Integer> places = new HashMap<>();
        reading.fields().forEach(field -> places.put(Utf8Span.of(keys.get(field)), places.size()));
        ParsedRows pending = new ParsedRows(reading.mapping());
        JsonObjects.read(file, content, object -> {
            @Nullable Utf8Span[] values = new Utf8Span[given.size()];
            for (JsonCursor cursor = new JsonCursor(object); cursor.next(); ) {
                Integer place = places.get(cursor.key());
                if (place != null) {
                    values[place] = cursor.value();
                }
            }
            VectorBuilder[] builders = pending.startRow();
            for (int place = 0; place < values.length; place++) {
                add(values[place], given.get(place), conversions.get(place), builders[place]);
            }
            if (pending.endRow(object.length())) {
                pending.flush(reading.out());
            }
        });
        pending.flush(reading.out());
    }

    /** Every key, in the order in which they first come. Each value is shown to the visitor. */
    static List<String> keys(Path file, DataFiles.Content content, BiConsumer<String, Utf8Span> visitor)
            throws IOException {
        Map<Utf8Span, String> keys = new LinkedHashMap<>();
        JsonObjects.read(file, content, object -> {
            for (JsonCursor cursor = new JsonCursor(object); cursor.next(); ) {
                String name = keys.get(cursor.key());
                if (name == null) {
                    name = cursor.key().toString();
                    keys.put(Utf8Span.of(name), name);
                }
                if (keys.size() > MAX_KEYS) {
                    throw new SqlException(
                            SqlState.RESOURCE_LIMIT, "the rows have more than %,d different keys".formatted(MAX_KEYS));
                }
                visitor.accept(name, cursor.value());
            }
        });
        return List.copyOf(keys.values());
    }

    private static void add(@Nullable Utf8Span json, Column column, JsonValues conversion, VectorBuilder out) {
        try {
            if (json != null && !conversion.isNull(json)) {
                conversion.add(json, out);
            } else if (column.nullable()) {
                out.addNull();
            } else {
                throw SqlException.nullNotAllowed();
            }
        } catch (SqlException e) {
            throw new SqlException(e.state(), "column %s: %s".formatted(column.name(), e.getMessage()), e);
        }
    }
}
