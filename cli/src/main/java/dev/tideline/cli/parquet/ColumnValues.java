package dev.tideline.cli.parquet;

import static java.util.Objects.requireNonNull;

import org.apache.parquet.VersionParser;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Decodes a column chunk, some rows at a time. One thread at a time may use it. */
public final class ColumnValues {
    private final Type type;
    private final ColumnReader reader;
    private final int levelOfValue;
    private boolean[] nulls = {};
    private long[] numbers = {};
    private Binary[] binaries = {};

    ColumnValues(SchemaElement schema, ChunkPages pages, String writer) {
        type = requireNonNull(schema.getType());
        levelOfValue = schema.getRepetition_type() == FieldRepetitionType.REQUIRED ? 0 : 1;
        var primitive = new PrimitiveType(
                Repetition.valueOf(requireNonNull(schema.getRepetition_type()).name()),
                type == Type.BYTE_ARRAY ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(type.name()),
                schema.getType_length(),
                schema.getName());
        var column = new ColumnDescriptor(new String[] {schema.getName()}, primitive, 0, levelOfValue);
        reader = new ColumnReaderImpl(column, pages, new PrimitiveConverter() {}, version(writer));
    }

    /** The library makes up for the bugs of some old writers. */
    private static VersionParser.@Nullable ParsedVersion version(String writer) {
        try {
            return VersionParser.parse(writer);
        } catch (VersionParser.VersionParseException | RuntimeException _) {
            return null;
        }
    }

    /** Replaces the rows that it holds with the next ones. The chunk must have that many left. */
    public void advance(int rows) {
        if (nulls.length < rows) {
            nulls = new boolean[rows];
            numbers = new long[isBinary() ? 0 : rows];
            binaries = new Binary[isBinary() ? rows : 0];
        }
        for (int row = 0; row < rows; row++) {
            nulls[row] = reader.getCurrentDefinitionLevel() < levelOfValue;
            if (!nulls[row]) {
                switch (type) {
                    case BOOLEAN -> numbers[row] = reader.getBoolean() ? 1 : 0;
                    case INT32 -> numbers[row] = reader.getInteger();
                    case INT64 -> numbers[row] = reader.getLong();
                    case FLOAT -> numbers[row] = Double.doubleToRawLongBits(reader.getFloat());
                    case DOUBLE -> numbers[row] = Double.doubleToRawLongBits(reader.getDouble());
                    case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> binaries[row] = reader.getBinary();
                }
            }
            reader.consume();
        }
    }

    public boolean isBinary() {
        return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
    }

    public boolean isNull(int row) {
        return nulls[row];
    }

    /** An INT32, an INT64, or a BOOLEAN as 0 or 1. */
    public long integer(int row) {
        return numbers[row];
    }

    /** A FLOAT or a DOUBLE. */
    public double floating(int row) {
        return Double.longBitsToDouble(numbers[row]);
    }

    public Binary binary(int row) {
        return binaries[row];
    }
}
