package dev.tideline.cli.files;

import static dev.tideline.files.parquet.ParquetFile.reading;
import static dev.tideline.server.copy.ParsedRows.BATCH_BYTES;
import static dev.tideline.server.copy.ParsedRows.BATCH_ROWS;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.files.parquet.ByteRanges;
import dev.tideline.files.parquet.ParquetColumn;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;

/** Turns a Parquet file's columns into batches, side by side. Columns go by name. */
final class ParquetFiles {
    private record Range(int from, int to) {}

    private final Path file;
    private final ParquetFile parquet;
    private final ReadOptions options;
    private final FileColumns.Reading target;

    /** The field for each given column. */
    private final List<Field> fields;

    private long rowsBefore;

    private ParquetFiles(
            Path file, ParquetFile parquet, FileColumns columns, ReadOptions options, Consumer<Batch> out) {
        this.file = file;
        this.parquet = parquet;
        this.options = options;
        List<Field> all = reading(file, parquet::fields);
        this.target = columns.byName(all.stream().map(Field::name).toList(), out);
        this.fields = target.fields().stream().map(all::get).toList();
    }

    static void read(Path file, FileColumns columns, ReadOptions options, FileProgress progress, Consumer<Batch> out)
            throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ParquetFile parquet = reading(file, () -> new ParquetFile(ByteRanges.of(channel)));
            ParquetFiles reader = new ParquetFiles(file, parquet, columns, options, out);
            long rows = parquet.rowGroups().stream()
                    .mapToLong(RowGroup::getNum_rows)
                    .sum();
            progress.follow(() -> (double) reader.rowsBefore / Math.max(1, rows));
            parquet.rowGroups().stream()
                    .filter(group -> group.getNum_rows() != 0)
                    .forEach(reader::readGroup);
        }
    }

    private void readGroup(RowGroup group) {
        List<ParquetColumn> columns = IntStream.range(0, fields.size())
                .mapToObj(index -> reading(
                        file,
                        () -> ParquetColumn.of(
                                parquet,
                                group,
                                fields.get(index),
                                target.mapping().given().get(index),
                                options.values())))
                .toList();
        // Only a guess, since pages may use a dictionary and rows may differ.
        int rowsAtOnce =
                Math.clamp(BATCH_BYTES / Math.max(1, group.getTotal_byte_size() / group.getNum_rows()), 1, BATCH_ROWS);
        for (long left = group.getNum_rows(); left > 0; left -= rowsAtOnce) {
            int rows = (int) Math.min(left, rowsAtOnce);
            for (Range range : reading(file, () -> decode(columns, rows))) {
                target.out().accept(reading(file, () -> convert(columns, range)));
            }
            rowsBefore += rows;
        }
    }

    /** Decodes the next rows, and cuts them into batches that a node can take. */
    private List<Range> decode(List<ParquetColumn> columns, int rows) {
        columns.parallelStream().forEach(column -> column.advance(rows));
        long[] bytes = new long[rows];
        Arrays.fill(bytes, (long) target.mapping().table().size() * Long.BYTES);
        for (ParquetColumn column : columns) {
            for (int row = 0; row < rows; row++) {
                bytes[row] += column.bytes(row);
            }
        }
        List<Range> ranges = new ArrayList<>();
        for (int from = 0, to = 0; from < rows; from = to) {
            for (long taken = 0; to < rows && taken < BATCH_BYTES; to++) {
                taken += bytes[to];
            }
            ranges.add(new Range(from, to));
        }
        return ranges;
    }

    private Batch convert(List<ParquetColumn> columns, Range rows) {
        List<Vector> vectors = IntStream.range(0, columns.size())
                .parallel()
                .mapToObj(index -> convert(index, columns.get(index), rows))
                .toList();
        return target.mapping().complete(rows.to() - rows.from(), vectors);
    }

    private Vector convert(int index, ParquetColumn values, Range rows) {
        Column column = target.mapping().given().get(index);
        VectorBuilder out = new VectorBuilder(column.type());
        try {
            values.copy(rows.from(), rows.to(), column.nullable(), out);
            return out.build();
        } catch (SqlException e) {
            throw new SqlException(
                    e.state(),
                    "%s, row %d, column %s: %s"
                            .formatted(file, rowsBefore + rows.from() + out.size() + 1, column.name(), e.getMessage()),
                    e);
        }
    }
}
