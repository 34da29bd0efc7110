package dev.tideline.cli.output;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ListBuilder;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.StructBuilder;
import dev.tideline.columns.ArrayText;
import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Every value is kept exactly. Parquet's own intervals have no sign and no microseconds, so ours are text. So is a NUMERIC that {@link MeasuredParquetWriter} finds no other type for. */
final class ParquetWriter implements RowWriter {
    /** A wide decimal, or a UUID. */
    private static final int FIXED_BYTES = 16;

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

    /** How a type is stored, with no logical type if the physical one says it all. */
    private record Form(PhysicalType physical, @Nullable LogicalType logical) {
        boolean isFixed() {
            return physical == PhysicalType.FIXED_LEN_BYTE_ARRAY;
        }
    }

    private static void add(FileSchema.Builder schema, String name, Type type) {
        Form form = form(type.element());
        if (type.isArray()) {
            schema.list(name, OPTIONAL, element -> {
                if (form.isFixed()) {
                    element.primitive(form.physical(), OPTIONAL, FIXED_BYTES, form.logical());
                } else {
                    element.primitive(form.physical(), OPTIONAL, form.logical());
                }
            });
        } else if (form.isFixed()) {
            schema.addColumn(name, form.physical(), OPTIONAL, FIXED_BYTES, form.logical());
        } else {
            schema.addColumn(name, form.physical(), OPTIONAL, form.logical());
        }
    }

    private static Form form(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> new Form(PhysicalType.BOOLEAN, null);
            case SMALLINT -> new Form(PhysicalType.INT32, LogicalType.intType(Short.SIZE, true));
            case INTEGER -> new Form(PhysicalType.INT32, null);
            case BIGINT -> new Form(PhysicalType.INT64, null);
            case REAL -> new Form(PhysicalType.FLOAT, null);
            case DOUBLE -> new Form(PhysicalType.DOUBLE, null);
            case DECIMAL ->
                new Form(
                        type.layout() == Type.Layout.LONG ? PhysicalType.INT64 : PhysicalType.FIXED_LEN_BYTE_ARRAY,
                        LogicalType.decimal(type.precision(), type.scale()));
            case DATE -> new Form(PhysicalType.INT32, LogicalType.date());
            case TIME -> new Form(PhysicalType.INT64, LogicalType.time(false, LogicalType.TimeUnit.MICROS));
            case TIMESTAMP, TIMESTAMPTZ ->
                new Form(
                        PhysicalType.INT64,
                        LogicalType.timestamp(type.equals(Type.TIMESTAMPTZ), LogicalType.TimeUnit.MICROS));
            case UUID -> new Form(PhysicalType.FIXED_LEN_BYTE_ARRAY, LogicalType.uuid());
            case BYTEA -> new Form(PhysicalType.BYTE_ARRAY, null);
            case JSON, JSONB -> new Form(PhysicalType.BYTE_ARRAY, LogicalType.json());
            case TEXT,
                    INTERVAL,
                    NUMERIC,
                    RECORD,
                    ARRAY,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> new Form(PhysicalType.BYTE_ARRAY, LogicalType.string());
        };
    }

    /** The value as the Java type that the library takes for its form. */
    private static Object stored(Type type, String text) {
        return switch (type.kind()) {
            case BOOLEAN -> text.equals("t");
            case SMALLINT, INTEGER -> Integer.valueOf(text);
            case DATE -> Integer.valueOf(Math.toIntExact((long) ValueText.parse(type, text)));
            case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> ValueText.parse(type, text);
            case REAL -> Float.valueOf(text);
            case DOUBLE -> Double.valueOf(text);
            case DECIMAL -> new BigDecimal(text).setScale(type.scale());
            case UUID -> UUID.fromString(text);
            case BYTEA -> ByteStrings.unpack((String) ValueText.parse(type, text));
            case TEXT,
                    INTERVAL,
                    NUMERIC,
                    JSON,
                    JSONB,
                    RECORD,
                    ARRAY,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> text;
        };
    }

    private static StructBuilder set(StructBuilder row, int index, Type type, String text) {
        if (text != null && type.isArray()) {
            return row.setList(
                    index,
                    list -> ArrayText.split(Utf8Span.of(text))
                            .forEach(element -> append(list, type.element(), element)));
        }
        return switch (text == null ? null : stored(type, text)) {
            case null -> row.setNull(index);
            case Boolean value -> row.setBoolean(index, value);
            case Integer value -> row.setInt(index, value);
            case Long value -> row.setLong(index, value);
            case Float value -> row.setFloat(index, value);
            case Double value -> row.setDouble(index, value);
            case BigDecimal value -> row.setDecimal(index, value);
            case UUID value -> row.setUuid(index, value);
            case byte[] value -> row.setBinary(index, value);
            default -> row.setString(index, text);
        };
    }

    private static ListBuilder append(ListBuilder list, Type type, @Nullable Utf8Span text) {
        return switch (text == null ? null : stored(type, text.toString())) {
            case null -> list.addNull();
            case Boolean value -> list.addBoolean(value);
            case Integer value -> list.addInt(value);
            case Long value -> list.addLong(value);
            case Float value -> list.addFloat(value);
            case Double value -> list.addDouble(value);
            case BigDecimal value -> list.addDecimal(value);
            case UUID value -> list.addUuid(value);
            case byte[] value -> list.addBinary(value);
            default -> list.addString(text.toString());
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
