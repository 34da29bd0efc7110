package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.copy.ColumnMapping;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.ZipException;

/** Reads a Parquet or CSV file into batches of a table's columns. */
public final class DataFiles {
    private static final String PARQUET_MAGIC = "PAR1";

    private DataFiles() {}

    /** Without {@code csvHeader}, a CSV file's first line decides whether it is a header. */
    public static void read(
            Path file, String table, List<Column> columns, Optional<Boolean> csvHeader, Consumer<Batch> out)
            throws IOException {
        if (isParquet(file)) {
            ParquetFiles.read(file, table, columns, out);
            return;
        }
        try {
            CsvFiles.read(file, table, columns, csvHeader, out);
        } catch (ZipException | EOFException e) {
            String why = e instanceof ZipException ? e.getMessage() : "it ends too soon";
            throw new SqlException(SqlState.BAD_COPY_FORMAT, file + " is not a sound gzip file: " + why);
        }
    }

    /** The table's column of that name: exactly, or else ignoring case. */
    static Optional<String> match(List<Column> columns, String name) {
        List<String> names = columns.stream().map(Column::name).toList();
        return names.contains(name)
                ? Optional.of(name)
                : names.stream().filter(name.strip()::equalsIgnoreCase).findFirst();
    }

    static ColumnMapping byName(Path file, String table, List<Column> columns, List<String> names) {
        try {
            return ColumnMapping.of(
                    table,
                    columns,
                    names.stream()
                            .map(name -> match(columns, name).orElse(name))
                            .toList());
        } catch (SqlException e) {
            throw new SqlException(e.state(), file + ": " + e.getMessage());
        }
    }

    private static boolean isParquet(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            String start = new String(in.readNBytes(PARQUET_MAGIC.length()), StandardCharsets.ISO_8859_1);
            return file.toString().endsWith(".parquet")
                    || !file.toString().endsWith(".csv") && start.equals(PARQUET_MAGIC);
        }
    }
}
