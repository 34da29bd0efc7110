package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.ZipException;

/** Reads a Parquet, CSV or JSON file into batches of a table's columns. */
public final class DataFiles {
    /** A file's bytes, unpacked, which can be read more than once. */
    interface Content {
        InputStream open() throws IOException;
    }

    interface Reader {
        void read(FileFormat format, Content content) throws IOException;
    }

    private DataFiles() {}

    /**
     * Gives {@code out} the file's rows, or fails with the cause.
     *
     * @param warnings told of each column that the file does not give, and of each folder name that is not used
     */
    public static void read(
            Path file,
            String table,
            List<Column> tableColumns,
            ReadOptions options,
            Consumer<String> warnings,
            Consumer<Batch> out)
            throws IOException {
        read(file, table, tableColumns, options, warnings, new FileProgress(), out);
    }

    /** Likewise, and keeps {@code progress} up to date. */
    public static void read(
            Path file,
            String table,
            List<Column> tableColumns,
            ReadOptions options,
            Consumer<String> warnings,
            FileProgress progress,
            Consumer<Batch> out)
            throws IOException {
        FileColumns columns = new FileColumns(file, table, tableColumns, options, warnings);
        open(file, options, progress, (format, content) -> {
            switch (format) {
                case PARQUET -> ParquetFiles.read(file, columns, options, progress, out);
                case JSON -> JsonFiles.read(file, content, columns, options, out);
                default -> CsvFiles.read(file, content, columns, options, out);
            }
        });
    }

    /** Any format but Parquet and JSON is CSV. */
    static void open(Path file, ReadOptions options, Reader reader) throws IOException {
        open(file, options, new FileProgress(), reader);
    }

    private static void open(Path file, ReadOptions options, FileProgress progress, Reader reader) throws IOException {
        Content content = () -> Channels.newInputStream(progress.open(file));
        FileFormat format = formatOf(file, content);
        // The name counts too, so that a file whose start is damaged or missing is not taken for CSV.
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (format == FileFormat.PARQUET || name.endsWith(".parquet")) {
            reader.read(FileFormat.PARQUET, content);
            return;
        }
        try {
            if (format == FileFormat.GZIP || name.endsWith(".gz")) {
                content = () -> gunzip(progress.open(file));
                format = formatOf(file, content);
            }
            requireText(file, format, options);
            reader.read(name.matches("(?s).*\\.(json|jsonl|ndjson)(\\.gz)?") ? FileFormat.JSON : format, content);
        } catch (ZipException | EOFException e) {
            String why = e instanceof ZipException ? e.getMessage() : "it ends too soon";
            throw new SqlException(SqlState.BAD_COPY_FORMAT, file + " is not a sound gzip file: " + why, e);
        }
    }

    private static void requireText(Path file, FileFormat format, ReadOptions options) {
        if (format == FileFormat.PARQUET || format == FileFormat.GZIP) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED, file + " is gzip with no CSV or JSON inside. Unpack it first.");
        }
        if (format == FileFormat.MARKED_UTF8 && !options.encoding.equals(StandardCharsets.UTF_8)) {
            throw new SqlException(
                    SqlState.INVALID_ENCODING, file + " is marked as UTF-8. Load it without --encoding.");
        }
        if (format == FileFormat.WIDE_TEXT && options.encoding.equals(StandardCharsets.UTF_8)) {
            throw new SqlException(
                    SqlState.INVALID_ENCODING,
                    file + " is not UTF-8. If it is UTF-16, as Excel's \"Unicode text\" is, give --encoding UTF-16.");
        }
    }

    private static FileFormat formatOf(Path file, Content content) throws IOException {
        try (InputStream in = content.open()) {
            return FileFormat.of(file, in);
        }
    }

    private static InputStream gunzip(FileChannel raw) throws IOException {
        try {
            return new WholeGzip(raw);
        } catch (IOException e) {
            raw.close();
            throw e;
        }
    }
}
