package dev.tideline.files.parquet;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.VersionParser;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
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
    private static final int MAX_ENTRIES = 1 << 24;

    private final Type type;
    private final ColumnReader reader;
    private final int levelOfValue;
    private long entriesLeft;
    private int size;
    private int[] definitions = {};
    private int[] repetitions = {};
    private long[] numbers = {};
    private Binary[] binaries = {};

    /** The levels are those of Parquet's shredding: how many steps of its path may be absent, and how many may repeat. */
    ColumnValues(SchemaElement schema, int levelOfValue, int repetitions, ChunkPages pages, String writer) {
        type = requireNonNull(schema.getType());
        this.levelOfValue = levelOfValue;
        entriesLeft = pages.getTotalValueCount();
        var primitive = new PrimitiveType(
                Repetition.valueOf(requireNonNull(schema.getRepetition_type()).name()),
                type == Type.BYTE_ARRAY ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(type.name()),
                schema.getType_length(),
                schema.getName());
        var column = new ColumnDescriptor(new String[] {schema.getName()}, primitive, repetitions, levelOfValue);
        reader = new ColumnReaderImpl(
                column, new CheckedPages(pages, column), new PrimitiveConverter() {}, version(writer));
    }

    /** The library makes up for the bugs of some old writers. */
    private static VersionParser.@Nullable ParsedVersion version(String writer) {
        try {
            return VersionParser.parse(writer);
        } catch (VersionParser.VersionParseException | RuntimeException _) {
            return null;
        }
    }

    /** Replaces the rows that it holds with the next ones. A flat column has one entry for each, and a nested one may have more. */
    public void advance(int rows) {
        size = 0;
        for (int row = 0; row < rows; row++) {
            if (entriesLeft == 0) {
                throw new IllegalStateException("a column has too few rows");
            }
            int first = size;
            do {
                if (size - first == MAX_ENTRIES) {
                    throw new UnsupportedOperationException(
                            "a row has more than %,d values in one column".formatted(MAX_ENTRIES));
                }
                take(size++);
            } while (--entriesLeft > 0 && reader.getCurrentRepetitionLevel() > 0);
        }
    }

    private void take(int entry) {
        if (entry == definitions.length) {
            int length = Math.max(1024, 2 * entry);
            definitions = Arrays.copyOf(definitions, length);
            repetitions = Arrays.copyOf(repetitions, length);
            numbers = Arrays.copyOf(numbers, isBinary() ? 0 : length);
            binaries = Arrays.copyOf(binaries, isBinary() ? length : 0);
        }
        definitions[entry] = reader.getCurrentDefinitionLevel();
        repetitions[entry] = reader.getCurrentRepetitionLevel();
        if (!isNull(entry)) {
            switch (type) {
                case BOOLEAN -> numbers[entry] = reader.getBoolean() ? 1 : 0;
                case INT32 -> numbers[entry] = reader.getInteger();
                case INT64 -> numbers[entry] = reader.getLong();
                case FLOAT -> numbers[entry] = Double.doubleToRawLongBits(reader.getFloat());
                case DOUBLE -> numbers[entry] = Double.doubleToRawLongBits(reader.getDouble());
                case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> binaries[entry] = reader.getBinary();
            }
        }
        reader.consume();
    }

    /** How many entries it holds. */
    public int size() {
        return size;
    }

    public int definition(int entry) {
        return definitions[Objects.checkIndex(entry, size)];
    }

    /** Zero where a row starts, and so after the last entry. */
    public int repetition(int entry) {
        return entry < size ? repetitions[entry] : 0;
    }

    public boolean isBinary() {
        return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY || type == Type.INT96;
    }

    public boolean isNull(int row) {
        return definitions[row] < levelOfValue;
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
