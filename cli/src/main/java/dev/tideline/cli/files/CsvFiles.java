package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.text.Zone;
import dev.tideline.server.copy.RecordBatches;
import dev.tideline.server.copy.RecordReader;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** CSV as PostgreSQL reads it, perhaps gzipped. With a header, columns go by name; without, by position. */
final class CsvFiles {
    private static final CopyFormat FORMAT = new CopyFormat(true, false, ',', "", '"', '"');
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private CsvFiles() {}

    static void read(Path file, FileColumns columns, Optional<Boolean> header, Consumer<Batch> out) throws IOException {
        List<String> first = firstLine(file);
        boolean hasHeader = header.orElseGet(() -> namesColumns(file, first, columns));
        if (first.isEmpty()) {
            return;
        }
        FileColumns.Reading reading = hasHeader ? columns.byName(first, out) : columns.byPosition(first.size(), out);
        try (InputStream in = open(file)) {
            new RecordBatches(new RecordReader(in, FORMAT), reading.mapping(), file.toString(), Zone.UTC)
                    .readAll(hasHeader, reading.out());
        }
    }

    /** A header with misspelt names must be an error, not a row of data. With under half right, it could be either. */
    private static boolean namesColumns(Path file, List<String> line, FileColumns columns) {
        List<String> names =
                line.stream().filter(name -> columns.find(name).isPresent()).toList();
        if (!names.isEmpty() && 2 * names.size() < line.size()) {
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT,
                    "%s: line 1 names some columns, such as \"%s\", but not most. Give --header or --no-header."
                            .formatted(file, names.getFirst()));
        }
        return !names.isEmpty();
    }

    private static List<String> firstLine(Path file) throws IOException {
        try (InputStream in = open(file)) {
            RecordReader records = new RecordReader(in, FORMAT);
            return records.next()
                    ? IntStream.range(0, records.fields())
                            .mapToObj(records::text)
                            .toList()
                    : List.of();
        } catch (SqlException e) {
            throw new SqlException(e.state(), file + ", line 1: " + e.getMessage());
        }
    }

    private static InputStream open(Path file) throws IOException {
        FileChannel raw = FileChannel.open(file);
        try {
            InputStream in = new BufferedInputStream(
                    file.toString().endsWith(".gz") ? new WholeGzip(raw) : Channels.newInputStream(raw));
            in.mark(BYTE_ORDER_MARK.length);
            if (!Arrays.equals(in.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
                in.reset();
            }
            return in;
        } catch (IOException e) {
            raw.close();
            throw e;
        }
    }
}
