package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.ZipException;

/** Reads a Parquet or CSV file into batches of a table's columns. */
public final class DataFiles {
    private static final String PARQUET_MAGIC = "PAR1";
    private static final Pattern JSON_NAME = Pattern.compile("(?i)\\.(json|jsonl|ndjson)(\\.gz)?$");

    private DataFiles() {}

    /**
     * Without {@code csvHeader}, a CSV file's first line decides whether it is a header.
     *
     * @param warnings told of each column that the file does not give, and of each folder name that is not used
     */
    public static void read(
            Path file,
            String table,
            List<Column> tableColumns,
            Optional<Boolean> csvHeader,
            Consumer<String> warnings,
            Consumer<Batch> out)
            throws IOException {
        FileColumns columns = new FileColumns(file, table, tableColumns, warnings);
        if (isParquet(file)) {
            ParquetFiles.read(file, columns, out);
            return;
        }
        // A line of JSON is a sound line of CSV too, so it would be saved with its braces and keys.
        if (JSON_NAME.matcher(file.toString()).find()) {
            throw new SqlException(SqlState.NOT_SUPPORTED, file + " is JSON, and only Parquet and CSV can be loaded");
        }
        try {
            CsvFiles.read(file, columns, csvHeader, out);
        } catch (ZipException | EOFException e) {
            String why = e instanceof ZipException ? e.getMessage() : "it ends too soon";
            throw new SqlException(SqlState.BAD_COPY_FORMAT, file + " is not a sound gzip file: " + why);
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
