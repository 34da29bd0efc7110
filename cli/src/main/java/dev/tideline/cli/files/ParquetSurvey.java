package dev.tideline.cli.files;

import static dev.tideline.files.parquet.ParquetFile.reading;
import static dev.tideline.server.copy.ParsedRows.BATCH_ROWS;

import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.FloatDigits;
import dev.tideline.files.TypeInference;
import dev.tideline.files.ValueOptions;
import dev.tideline.files.parquet.ByteRanges;
import dev.tideline.files.parquet.ParquetColumn;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.files.parquet.ParquetStatistics;
import dev.tideline.files.parquet.ParquetTypes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;

/** What a Parquet file says of the types that a table for it needs. */
final class ParquetSurvey {
    private ParquetSurvey() {}

    static void show(Path file, Function<String, TypeInference> inferences) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ParquetFile parquet = reading(file, () -> new ParquetFile(ByteRanges.of(channel)));
            List<Field> fields = reading(file, parquet::fields);
            IntStream.range(0, fields.size()).forEach(index -> {
                Field field = fields.get(index);
                Type type = reading(file, () -> ParquetTypes.withFields(field));
                TypeInference inference = inferences.apply(field.name());
                if (reading(file, () -> ParquetStatistics.hasOnlyNulls(parquet, field))) {
                    inference.seeNulls(type);
                } else {
                    inference.seeColumn(file, type, floating -> reading(file, () -> fits(file, index, floating)));
                }
            });
        }
    }

    /** Reads a column of exact numbers. */
    private static boolean fits(Path file, int index, Type floating) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ParquetFile parquet = new ParquetFile(ByteRanges.of(channel));
            Field field = parquet.fields().get(index);
            Column column = new Column(field.name(), ParquetTypes.of(field), true);
            for (RowGroup group : parquet.rowGroups()) {
                if (group.getNum_rows() == 0) {
                    continue;
                }
                ParquetColumn values = ParquetColumn.of(parquet, group, field, column, ValueOptions.PLAIN);
                for (long left = group.getNum_rows(); left > 0; left -= BATCH_ROWS) {
                    int rows = (int) Math.min(left, BATCH_ROWS);
                    VectorBuilder numbers = new VectorBuilder(column.type());
                    values.advance(rows);
                    values.copy(0, rows, true, numbers);
                    if (!fit(numbers.build(), column.type(), floating)) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    private static boolean fit(Vector values, Type type, Type floating) {
        return IntStream.range(0, values.size())
                .filter(row -> !values.isNull(row))
                .mapToObj(values::get)
                .allMatch(value -> type.isArray()
                        ? fit(
                                PackedArray.elements(Utf8Span.of((String) value), type.element()),
                                type.element(),
                                floating)
                        : FloatDigits.showsAsWritten(ValueText.format(type, value), floating));
    }
}
