package dev.tideline.lake;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.files.TypeInference;
import dev.tideline.files.ValueOptions;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.files.parquet.ParquetTypes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The columns of all a folder's files, and of its subfolders' names, in lower case. */
final class FoundColumns {
    private static final String ADVICE = "List the table's columns, with a type that holds them all.";

    private final Map<String, TypeInference> byName = new LinkedHashMap<>();

    void add(FileFields file) {
        for (Field field : file.fields()) {
            TypeInference column = column(field.name().toLowerCase(Locale.ROOT));
            Type type = ParquetFile.reading(file.url(), () -> ParquetTypes.withFields(field));
            if (file.hasOnlyNulls(field)) {
                column.seeNulls(type);
            } else {
                // More files may come, so only the types can show that every value fits.
                column.seeColumn(file.url(), type, floating -> file.canHold(floating, type.element()));
            }
        }
    }

    void addFolder(String name, String value) {
        column(name).seeFolder(value);
    }

    List<Column> columns() {
        return byName.entrySet().stream()
                .map(found -> new Column(found.getKey(), found.getValue().type(ADVICE), true))
                .toList();
    }

    void requireAll(List<Column> declared) {
        for (Column column : declared) {
            if (!byName.containsKey(column.name().toLowerCase(Locale.ROOT))) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "no file has a column \"%s\". They have %s.".formatted(column.name(), byName.keySet()));
            }
        }
    }

    private TypeInference column(String name) {
        return byName.computeIfAbsent(name, _ -> new TypeInference(name, ValueOptions.PLAIN));
    }
}
