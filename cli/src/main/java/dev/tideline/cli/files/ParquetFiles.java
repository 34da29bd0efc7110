package dev.tideline.cli.files;

import dev.hardwood.InputFile;
import dev.hardwood.Validity;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.server.copy.ColumnMapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Flat Parquet files. Columns go by name. */
final class ParquetFiles {
    private static final int BATCH_ROWS = 4 * Batch.USUAL_ROWS;
    private static final int BATCH_BYTES = 4 << 20;

    private ParquetFiles() {}

    private record Range(int from, int to) {}

    /** Where the rows that have been read come from. */
    private record Source(Path file, String writer, long rowsBefore) {}

    private interface Step<T> {
        T take() throws IOException;
    }

    static void read(Path file, FileColumns columns, Consumer<Batch> out) throws IOException {
        InputFile input = InputFile.of(file);
        try (ParquetFileReader parquet = reading(file, () -> ParquetFileReader.open(input))) {
            FileSchema schema = parquet.getFileSchema();
            if (!schema.isFlatSchema()) {
                throw SqlException.notSupported(file + ": a nested column");
            }
            FileColumns.Reading target = columns.byName(
                    schema.getColumns().stream().map(ColumnSchema::name).toList(), out);
            try (ColumnReaders readers = reading(file, () -> {
                ParquetClaims.check(input, parquet.getFileMetaData());
                return parquet.buildColumnReaders(ColumnProjection.all())
                        .batchSize(rowsAtOnce(parquet.getFileMetaData()))
                        .build();
            })) {
                for (long before = 0; reading(file, readers::nextBatch); before += readers.getRecordCount()) {
                    Source source = new Source(file, parquet.getFileMetaData().createdBy(), before);
                    for (Range rows : reading(file, () -> cut(readers, target.mapping()))) {
                        target.out().accept(reading(file, () -> convert(readers, rows, target.mapping(), source)));
                    }
                }
            }
        }
    }

    /** On bad bytes the reader may fail in any way. What becomes of the batches is not its fault, and stays outside. */
    private static <T> T reading(Path file, Step<T> step) {
        try {
            return step.take();
        } catch (SqlException e) {
            throw e;
        } catch (UnsupportedOperationException e) {
            throw new SqlException(SqlState.NOT_SUPPORTED, file + ": " + e.getMessage());
        } catch (IOException | RuntimeException | StackOverflowError e) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, file + " is not a sound Parquet file: " + e.getMessage());
        } catch (OutOfMemoryError e) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, file + " has a page that does not fit in memory.");
        }
    }

    /** Only a guess, since pages may use a dictionary and rows may differ. */
    private static int rowsAtOnce(FileMetaData footer) {
        long widest = 1;
        for (RowGroup group : footer.rowGroups()) {
            widest = Math.max(widest, group.totalByteSize() / Math.max(1, group.numRows()));
        }
        return Math.clamp(BATCH_BYTES / widest, 1, BATCH_ROWS);
    }

    /** Cuts the rows that have been read into batches that a node can take. */
    private static List<Range> cut(ColumnReaders readers, ColumnMapping mapping) {
        long[] bytes = new long[readers.getRecordCount()];
        Arrays.fill(bytes, (long) mapping.table().size() * Long.BYTES);
        for (int i = 0; i < mapping.given().size(); i++) {
            ColumnReader reader = readers.getColumnReader(i);
            PhysicalType type = reader.getColumnSchema().type();
            if (type == PhysicalType.BYTE_ARRAY || type == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
                Validity validity = reader.getLeafValidity();
                int[] starts = reader.getBinaryStarts();
                int[] ends = reader.getBinaryEnds();
                for (int row = 0; row < bytes.length; row++) {
                    bytes[row] += validity.isNotNull(row) ? ends[row] - starts[row] : 0;
                }
            }
        }
        List<Range> ranges = new ArrayList<>();
        for (int from = 0, to = 0; from < bytes.length; from = to) {
            for (long taken = 0; to < bytes.length && taken < BATCH_BYTES; to++) {
                taken += bytes[to];
            }
            ranges.add(new Range(from, to));
        }
        return ranges;
    }

    private static Batch convert(ColumnReaders readers, Range rows, ColumnMapping mapping, Source source) {
        List<Vector> vectors = new ArrayList<>();
        for (int i = 0; i < mapping.given().size(); i++) {
            vectors.add(
                    convert(readers.getColumnReader(i), rows, mapping.given().get(i), source));
        }
        return mapping.complete(rows.to() - rows.from(), vectors);
    }

    private static Vector convert(ColumnReader reader, Range rows, Column column, Source source) {
        VectorBuilder out = new VectorBuilder(column.type());
        Validity validity = reader.getLeafValidity();
        int row = rows.from();
        try {
            ParquetValues.Copier copier = null;
            for (; row < rows.to(); row++) {
                if (validity.isNotNull(row)) {
                    // Made late, because a column of nothing but NULLs may have any type.
                    copier = copier == null ? ParquetValues.copier(reader, source.writer(), column, out) : copier;
                    copier.copy(row);
                } else if (column.nullable()) {
                    out.addNull();
                } else {
                    throw ColumnMapping.nullNotAllowed();
                }
            }
            return out.build();
        } catch (SqlException e) {
            throw new SqlException(
                    e.state(),
                    "%s, row %d, column %s: %s"
                            .formatted(source.file(), source.rowsBefore() + row + 1, column.name(), e.getMessage()));
        }
    }
}
