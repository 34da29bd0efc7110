package dev.tideline.cli.output;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.StructBuilder;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Every value is kept exactly. Parquet's own intervals have no sign and no microseconds, so ours are text. So is a NUMERIC that {@link MeasuredParquetWriter} finds no other type for. */
final class ParquetWriter implements RowWriter {
    private static final int WIDE_DECIMAL_BYTES = 16;
    private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();

    private final List<Column> columns;
    private final ParquetFileWriter file;

    ParquetWriter(List<Column> columns, List<String> names, OutputStream out) throws IOException {
        this.columns = columns;
        FileSchema.Builder schema = FileSchema.builder("result");
        for (int i = 0; i < columns.size(); i++) {
            add(schema, names.get(i), columns.get(i).type());
        }
        this.file = ParquetFileWriter.create(new Stream(out), schema.build());
    }

    @Override
    public void row(String[] values) throws IOException {
        file.rowWriter().writeRow(row -> {
            for (int i = 0; i < values.length; i++) {
                set(row, i, columns.get(i).type(), values[i]);
            }
        });
    }

    @Override
    public void finish() throws IOException {
        file.close();
    }

    private static FileSchema.Builder add(FileSchema.Builder schema, String name, Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> schema.addColumn(name, PhysicalType.BOOLEAN, OPTIONAL);
            case SMALLINT ->
                schema.addColumn(name, PhysicalType.INT32, OPTIONAL, LogicalType.intType(Short.SIZE, true));
            case INTEGER -> schema.addColumn(name, PhysicalType.INT32, OPTIONAL);
            case BIGINT -> schema.addColumn(name, PhysicalType.INT64, OPTIONAL);
            case REAL -> schema.addColumn(name, PhysicalType.FLOAT, OPTIONAL);
            case DOUBLE -> schema.addColumn(name, PhysicalType.DOUBLE, OPTIONAL);
            case DECIMAL -> {
                LogicalType decimal = LogicalType.decimal(type.precision(), type.scale());
                yield type.precision() <= Type.MAX_LONG_PRECISION
                        ? schema.addColumn(name, PhysicalType.INT64, OPTIONAL, decimal)
                        : schema.addColumn(
                                name, PhysicalType.FIXED_LEN_BYTE_ARRAY, OPTIONAL, WIDE_DECIMAL_BYTES, decimal);
            }
            case TIMESTAMPTZ ->
                schema.addColumn(
                        name, PhysicalType.INT64, OPTIONAL, LogicalType.timestamp(true, LogicalType.TimeUnit.MICROS));
            case DATE -> schema.addColumn(name, PhysicalType.INT32, OPTIONAL, LogicalType.date());
            case TIMESTAMP ->
                schema.addColumn(
                        name, PhysicalType.INT64, OPTIONAL, LogicalType.timestamp(false, LogicalType.TimeUnit.MICROS));
            case TEXT, INTERVAL, NUMERIC ->
                schema.addColumn(name, PhysicalType.BYTE_ARRAY, OPTIONAL, LogicalType.string());
        };
    }

    private static StructBuilder set(StructBuilder row, int index, Type type, String text) {
        if (text == null) {
            return row.setNull(index);
        }
        return switch (type.kind()) {
            case BOOLEAN -> row.setBoolean(index, text.equals("t"));
            case SMALLINT, INTEGER -> row.setInt(index, Integer.parseInt(text));
            case BIGINT -> row.setLong(index, Long.parseLong(text));
            case REAL -> row.setFloat(index, Float.parseFloat(text));
            case DOUBLE -> row.setDouble(index, Double.parseDouble(text));
            case DECIMAL -> row.setDecimal(index, new BigDecimal(text).setScale(type.scale()));
            case TIMESTAMPTZ ->
                row.setTimestamp(index, Instant.EPOCH.plus((long) ValueText.parse(type, text), ChronoUnit.MICROS));
            case DATE -> row.setDate(index, LocalDate.ofEpochDay((long) ValueText.parse(type, text)));
            case TIMESTAMP ->
                row.setLocalTimestamp(index, EPOCH.plus((long) ValueText.parse(type, text), ChronoUnit.MICROS));
            case TEXT, INTERVAL, NUMERIC -> row.setString(index, text);
        };
    }

    /** Whoever opened the stream closes or discards it. */
    private static final class Stream implements OutputFile {
        private final WritableByteChannel channel;
        private long position;

        Stream(OutputStream out) {
            this.channel = Channels.newChannel(out);
        }

        @Override
        public void write(ByteBuffer bytes) throws IOException {
            position += channel.write(bytes);
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public void create() {}

        @Override
        public void close() {}

        @Override
        public void discard() {}
    }
}
