package dev.tideline.files.parquet;

import dev.tideline.columns.Column;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.files.ValueOptions;
import dev.tideline.files.parquet.ParquetFile.Field;
import java.io.IOException;
import org.apache.parquet.format.RowGroup;

/** Turns one column of a row group into vectors. One thread at a time may use it. */
public interface ColumnDecoder {
    Vector next(int rows) throws IOException;

    static ColumnDecoder of(ParquetFile file, RowGroup group, Field field, Column target) throws IOException {
        return DirectDecoder.suits(file, group, field, target.type())
                ? new DirectDecoder(file.pages(group, field), field, target.type())
                : converting(file, group, field, target);
    }

    /** A value at a time, just as {@code load} does it. */
    static ColumnDecoder converting(ParquetFile file, RowGroup group, Field field, Column target) throws IOException {
        ParquetColumn column = ParquetColumn.of(file, group, field, target, ValueOptions.PLAIN);
        return rows -> {
            column.advance(rows);
            VectorBuilder out = new VectorBuilder(target.type());
            column.copy(0, rows, target.nullable(), out);
            return out.build();
        };
    }
}
