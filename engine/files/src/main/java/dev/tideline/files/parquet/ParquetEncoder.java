package dev.tideline.files.parquet;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;

import dev.hardwood.OutputFile;
import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import dev.tideline.columns.Batch;
import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.text.ValueText;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes a file in which every value is kept exactly. Parquet's own intervals have no sign and no microseconds, so ours are text, as is a NUMERIC. */
public final class ParquetEncoder {
    /** A wide decimal, or a UUID. */
    private static final int FIXED_BYTES = 16;

    private final List<Column> columns;
    private final ParquetFileWriter file;

    /** @param groupBytes about how much it holds before it writes a row group */
    public ParquetEncoder(List<Column> columns, OutputStream out, long groupBytes) throws IOException {
        this.columns = columns;
        FileSchema.Builder schema = FileSchema.builder("result");
        columns.forEach(column -> add(schema, column.name(), column.type()));
        this.file = ParquetFileWriter.create(
                new Output(out),
                schema.build(),
                WriterConfig.builder().rowGroupBufferTargetBytes(groupBytes).build());
    }

    public static boolean isStoredAsText(Type type) {
        return form(type).equals(form(Type.TEXT));
    }

    public void write(Batch rows) throws IOException {
        if (rows.size() == 0) {
            return;
        }
        try {
            file.columnWriter().writeBatch(out -> {
                for (int index = 0; index < columns.size(); index++) {
                    Column column = columns.get(index);
                    Vector values = column.type().isArray()
                            ? elements(column, (TextVector) rows.column(index), out)
                            : rows.column(index);
                    put(out, index, column.type().element(), values);
                }
            });
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.OVERFLOW, "Parquet cannot hold a value. " + e.getMessage(), e);
        }
    }

    public void finish() throws IOException {
        file.close();
    }

    private static Vector elements(Column column, TextVector arrays, ColumnBatch out) {
        Type element = column.type().element();
        VectorBuilder all = new VectorBuilder(element);
        int[] ends = new int[arrays.size() + 1];
        int[] offsets = arrays.dictionary().offsets();
        for (int row = 0; row < arrays.size(); row++) {
            int code = arrays.codes()[row];
            for (int at = offsets[code]; !arrays.isNull(row) && at < offsets[code + 1]; ) {
                at = PackedArray.read(arrays.dictionary().bytes(), at, element.layout(), all);
            }
            ends[row + 1] = all.size();
        }
        out.list(column.name(), ends, validity(arrays));
        return all.build();
    }

    private static ColumnBatch put(ColumnBatch out, int index, Type type, Vector values) {
        int count = values.size();
        Validity valid = validity(values);
        return switch (form(type).physical()) {
            case BOOLEAN -> {
                boolean[] truths = new boolean[count];
                for (int row = 0; row < count; row++) {
                    truths[row] = ((LongVector) values).values()[row] != 0;
                }
                yield out.booleans(index, truths, valid);
            }
            case INT32 ->
                out.ints(
                        index,
                        Arrays.stream(((LongVector) values).values(), 0, count)
                                .mapToInt(value -> (int) value)
                                .toArray(),
                        valid);
            case INT64 -> out.longs(index, Arrays.copyOf(((LongVector) values).values(), count), valid);
            case FLOAT -> {
                float[] floats = new float[count];
                for (int row = 0; row < count; row++) {
                    floats[row] = (float) ((DoubleVector) values).values()[row];
                }
                yield out.floats(index, floats, valid);
            }
            case DOUBLE -> out.doubles(index, Arrays.copyOf(((DoubleVector) values).values(), count), valid);
            case FIXED_LEN_BYTE_ARRAY, INT96 -> out.fixed(index, bytes(type, values), valid);
            case BYTE_ARRAY -> out.bytes(index, bytes(type, values), valid);
        };
    }

    private static byte[][] bytes(Type type, Vector values) {
        byte[][] all = new byte[values.size()][];
        for (int row = 0; row < all.length; row++) {
            if (values instanceof WideVector wide && form(type).isFixed()) {
                // A UUID is held with its first bit flipped.
                all[row] = ByteBuffer.allocate(FIXED_BYTES)
                        .putLong(wide.high()[row] ^ (type.equals(Type.UUID) ? Long.MIN_VALUE : 0))
                        .putLong(wide.low()[row])
                        .array();
            } else if (values.isNull(row)) {
                all[row] = new byte[0];
            } else {
                all[row] = type.equals(Type.BYTEA)
                        ? ByteStrings.unpack((String) values.get(row))
                        : ValueText.utf8(type, values, row);
            }
        }
        return all;
    }

    private static Validity validity(Vector values) {
        return values.nulls() == null
                ? Validity.NO_NULLS
                : Validity.ofNulls(Arrays.copyOf(values.nulls(), values.size()));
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
            // The library finds a list by a path with dots between its steps.
            if (name.contains(".")) {
                throw new SqlException(
                        SqlState.NOT_SUPPORTED,
                        "The array column \"%s\" cannot be written to Parquet. Give it a name without a dot."
                                .formatted(name));
            }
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
                    GEOMETRY,
                    GEOGRAPHY,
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
                    BPCHAR,
                    ENUM,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> new Form(PhysicalType.BYTE_ARRAY, LogicalType.string());
        };
    }

    /** Whoever opened the stream closes or discards it. */
    private static final class Output implements OutputFile {
        private final WritableByteChannel channel;
        private long position;

        Output(OutputStream out) {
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
