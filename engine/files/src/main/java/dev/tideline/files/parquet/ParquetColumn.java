package dev.tideline.files.parquet;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.files.ValueOptions;
import dev.tideline.files.parquet.ParquetFile.Field;
import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.parquet.format.RowGroup;

/** One column of a row group, some rows at a time. */
public sealed interface ParquetColumn permits ParquetColumn.Flat, NestedParquetColumn {
    static ParquetColumn of(ParquetFile file, RowGroup group, Field field, Column target, ValueOptions options)
            throws IOException {
        return field.isNested()
                ? new NestedParquetColumn(file, group, field, target, options)
                : new Flat(file, field, file.values(group, field), target, options);
    }

    void advance(int rows);

    boolean isNull(int row);

    /** What the row's value takes beyond a word. */
    int bytes(int row);

    /** Returns what adds the value of a row, which must not be NULL. */
    IntConsumer copier(VectorBuilder out);

    /** Adds some rows. After a failure, {@code out} has those before the one to blame. */
    default void copy(int from, int to, boolean allowsNulls, VectorBuilder out) {
        IntConsumer copier = null;
        for (int row = from; row < to; row++) {
            if (!isNull(row)) {
                // Made late, because a column of nothing but NULLs may have any type.
                copier = copier == null ? copier(out) : copier;
                copier.accept(row);
            } else if (allowsNulls) {
                out.addNull();
            } else {
                throw SqlException.nullNotAllowed();
            }
        }
    }

    record Flat(ParquetFile file, Field field, ColumnValues values, Column target, ValueOptions options)
            implements ParquetColumn {
        @Override
        public void advance(int rows) {
            values.advance(rows);
        }

        @Override
        public boolean isNull(int row) {
            return values.isNull(row);
        }

        @Override
        public int bytes(int row) {
            return values.isBinary() && !values.isNull(row) ? values.binary(row).length() : 0;
        }

        @Override
        public IntConsumer copier(VectorBuilder out) {
            return new ParquetValues(file, field, values, target, options, out).copier();
        }
    }
}
