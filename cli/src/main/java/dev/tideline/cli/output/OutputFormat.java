package dev.tideline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.server.copy.RecordWriter;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The forms that a result can take. */
public enum OutputFormat {
    TABLE,
    CSV,
    /** One object on each line, so that a reader need not wait for a closing bracket. */
    JSON,
    PARQUET;

    public RowWriter open(List<Column> columns, OutputStream out) throws IOException {
        return switch (this) {
            case TABLE -> new TableWriter(columns, out);
            case CSV -> csv(columns, out);
            case JSON -> new JsonWriter(columns, distinctNames(columns), out);
            case PARQUET ->
                columns.stream().anyMatch(column -> column.type().isNumeric())
                        ? new MeasuredParquetWriter(columns, distinctNames(columns), out)
                        : new ParquetWriter(columns, distinctNames(columns), out);
        };
    }

    static boolean isNumber(Column column) {
        return column.type().isNumber() || column.type().equals(Type.REAL);
    }

    /** The same bytes as COPY's CSV with a header. */
    private static RowWriter csv(List<Column> columns, OutputStream out) throws IOException {
        RecordWriter records = new RecordWriter(new CopyFormat(true, true, ',', "", '"', '"'));
        RowWriter writer = values -> out.write(records.line(Stream.of(values)
                .map(value -> value == null ? null : value.getBytes(UTF_8))
                .toArray(byte[][]::new)));
        writer.row(columns.stream().map(Column::name).toArray(String[]::new));
        return writer;
    }

    /** Where values go by name, a second "count" would hide the first. It becomes "count_2". */
    private static List<String> distinctNames(List<Column> columns) {
        List<String> names = new ArrayList<>();
        for (Column column : columns) {
            String name = column.name();
            for (int copy = 2; names.contains(name); copy++) {
                name = column.name() + "_" + copy;
            }
            names.add(name);
        }
        return names;
    }
}
