package dev.tideline.lake;

import static java.util.Objects.requireNonNull;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.FolderColumns;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.files.parquet.ParquetTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The columns of all a folder's files, and of its subfolders' names, in lower case. */
final class FoundColumns {
    /** For each column, its types in the files that have values for it, each with one such file. */
    private final Map<String, Map<Type, String>> stored = new LinkedHashMap<>();

    private final Map<String, Type> firstTypes = new HashMap<>();
    private final Map<String, Set<String>> folderValues = new LinkedHashMap<>();

    void add(FileFields file) {
        for (Field field : file.fields()) {
            String name = field.name().toLowerCase(Locale.ROOT);
            Type type = ParquetFile.reading(file.url(), () -> ParquetTypes.of(field));
            firstTypes.putIfAbsent(name, type);
            Map<Type, String> types = stored.computeIfAbsent(name, _ -> new LinkedHashMap<>());
            if (!file.hasOnlyNulls(field)) {
                types.putIfAbsent(type, file.url());
            }
        }
    }

    void addFolder(String name, String value) {
        Set<String> values = folderValues.computeIfAbsent(name, _ -> new HashSet<>());
        if (!value.equals(FolderColumns.HIVE_NULL) && !value.equals(FolderColumns.DUCKDB_NULL)) {
            values.add(value);
        }
    }

    List<Column> columns() {
        List<Column> columns = new ArrayList<>();
        stored.forEach((name, types) -> columns.add(new Column(name, common(name, types), true)));
        folderValues.forEach((name, values) -> {
            if (!stored.containsKey(name)) {
                columns.add(new Column(name, typeOf(values), true));
            }
        });
        return columns;
    }

    void requireAll(List<Column> declared) {
        for (Column column : declared) {
            String name = column.name().toLowerCase(Locale.ROOT);
            if (!stored.containsKey(name) && !folderValues.containsKey(name)) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "no file has a column \"%s\". They have %s.".formatted(column.name(), stored.keySet()));
            }
        }
    }

    private Type common(String name, Map<Type, String> types) {
        if (types.size() <= 1) {
            return types.keySet().stream().findFirst().orElse(requireNonNull(firstTypes.get(name)));
        }
        if (types.keySet().equals(Set.of(Type.INTEGER, Type.BIGINT))) {
            return Type.BIGINT;
        }
        throw new SqlException(
                SqlState.TYPE_MISMATCH,
                "the files differ in the type of column \"%s\": %s. List the table's columns, with a type that holds them all."
                        .formatted(name, types));
    }

    /** A type in which each is spelled just as it is, so that 007 stays a text. */
    private static Type typeOf(Set<String> values) {
        return Stream.of(Type.BIGINT, Type.DATE)
                .filter(type -> !values.isEmpty()
                        && values.stream()
                                .allMatch(text -> Tentative.value(
                                                () -> ValueText.format(type, ValueText.parse(type, text)))
                                        .equals(Optional.of(text))))
                .findFirst()
                .orElse(Type.TEXT);
    }
}
