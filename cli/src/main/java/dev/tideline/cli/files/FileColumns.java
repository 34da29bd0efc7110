package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.server.copy.ColumnMapping;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Where each of a table's columns comes from in one file: its content, the names of its folders, or nowhere. */
final class FileColumns {
    private final Path file;
    private final String table;
    private final List<Column> columns;
    private final Consumer<String> warnings;
    private final Map<Column, String> inFolders = new HashMap<>();

    /** A file's mapping, which leaves out the columns that its folders give, and where its batches must go to gain them. */
    record Reading(ColumnMapping mapping, Consumer<Batch> out) {}

    FileColumns(Path file, String table, List<Column> columns, Consumer<String> warnings) {
        this.file = file;
        this.table = table;
        this.columns = columns;
        this.warnings = warnings;
        FolderColumns.of(file)
                .forEach((name, value) -> find(name)
                        .ifPresentOrElse(
                                column -> inFolders.put(column, value),
                                () -> warnings.accept(
                                        "The table has no column \"%s\", so the folder name %1$s=... is ignored"
                                                .formatted(name))));
    }

    /** The table's column of that name: exactly, or else ignoring case. */
    Optional<Column> find(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(column -> name.strip().equalsIgnoreCase(column.name()))
                        .findFirst());
    }

    /** For a file without names. It has all the table's columns, or all but those of its folders. */
    Reading byPosition(int fields, Consumer<Batch> out) {
        List<Column> given = columns.stream()
                .filter(column -> fields >= columns.size()
                        || inFolders.size() == columns.size()
                        || !inFolders.containsKey(column))
                .toList();
        return byName(given.stream().map(Column::name).toList(), out);
    }

    Reading byName(List<String> written, Consumer<Batch> out) {
        List<String> names = written.stream()
                .map(name -> find(name).map(Column::name).orElse(name))
                .toList();
        Map<Column, Object> constants = new HashMap<>();
        for (Column column : columns) {
            String text = inFolders.get(column);
            boolean inFile = names.contains(column.name());
            if (text != null && !inFile) {
                constants.put(column, FolderColumns.value(file, column, text));
            }
            warning(column, inFile, text).ifPresent(warnings);
        }
        List<Column> others = columns.stream()
                .filter(column -> !constants.containsKey(column))
                .toList();
        try {
            return new Reading(ColumnMapping.of(table, others, names), batch -> out.accept(with(constants, batch)));
        } catch (SqlException e) {
            throw new SqlException(e.state(), file + ": " + e.getMessage());
        }
    }

    private static Optional<String> warning(Column column, boolean inFile, String folderText) {
        String warning = null;
        if (folderText == null && !inFile) {
            warning = "Column \"%s\" is not given, so it is NULL";
        } else if (folderText != null && inFile) {
            warning = "Column \"%s\" is read from the file, and not from its folder's name";
        } else if (FolderColumns.DUCKDB_NULL.equals(folderText) && column.type().equals(Type.TEXT)) {
            warning = "The folder name %s=NULL is read as the text 'NULL'";
        }
        return Optional.ofNullable(warning).map(text -> text.formatted(column.name()));
    }

    private Batch with(Map<Column, Object> constants, Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.columns());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (constants.containsKey(column)) {
                vectors.add(index, Batches.constant(column.type(), constants.get(column), batch.size()));
            }
        }
        return new Batch(batch.size(), vectors);
    }
}
