package dev.tideline.cli.files;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;

/**
 * Converts one batch of a Parquet column. A value that already fits its column is copied. Any other
 * goes through its text, so it is rounded or refused just as it would be in a CSV file.
 */
final class ParquetValues {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int JULIAN_DAY_OF_1970 = 2_440_588;
    /** Days from 1970 that are surely valid, as dates and as timestamps. */
    private static final long SAFE_DAYS = 2_000_000;

    private static final int LARGEST_PLAIN_SCALE = 1000;

    /** Adds one row's value, which is not NULL. */
    interface Copier {
        void copy(int row);
    }

    private final ColumnReader reader;
    private final PhysicalType physical;
    private final Column column;
    private final Type target;
    private final VectorBuilder out;

    /** DuckDB writes infinity as the extremes of nanoseconds. To pandas they are times, which often stand for an open end. */
    private final boolean extremeNanosAreInfinite;

    private ParquetValues(ColumnReader reader, String writer, Column column, VectorBuilder out) {
        this.extremeNanosAreInfinite = writer != null && writer.startsWith("DuckDB");
        this.reader = reader;
        this.physical = reader.getColumnSchema().type();
        this.column = column;
        this.target = column.type();
        this.out = out;
    }

    /** @param writer the program that the file says it was made by, or null */
    static Copier copier(ColumnReader reader, String writer, Column column, VectorBuilder out) {
        return new ParquetValues(reader, writer, column, out).choose(reader.getColumnSchema());
    }

    private Copier choose(ColumnSchema schema) {
        boolean integral = physical == PhysicalType.INT32 || physical == PhysicalType.INT64;
        return switch (schema.logicalType()) {
            case null -> plain();
            case LogicalType.IntType type when type.isSigned() -> plain();
            case LogicalType.IntType _ -> unsigned();
            case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ -> text();
            case LogicalType.DecimalType type when integral -> numbers(type.scale());
            case LogicalType.DecimalType type -> wideDecimals(type.scale());
            case LogicalType.DateType _ -> times(Type.DATE, integers(), SAFE_DAYS);
            case LogicalType.TimestampType type -> timestamps(micros(type.unit()));
            default -> throw SqlException.notSupported("The Parquet type " + schema.logicalType());
        };
    }

    private Copier plain() {
        return switch (physical) {
            case BOOLEAN -> booleans(reader.getBooleans());
            case INT32, INT64 -> {
                if (target.equals(Type.INTERVAL)) {
                    // Arrow writes durations so, in any unit down to nanoseconds, and Spark microseconds or months.
                    throw new SqlException(
                            SqlState.TYPE_MISMATCH,
                            "an integer has no unit, so it cannot be an INTERVAL. Load it into a BIGINT, and multiply that by its unit.");
                }
                yield numbers(0);
            }
            case INT96 -> timestamps(legacyMicros(reader.getBinaries()));
            case FLOAT -> floats(reader.getFloats());
            case DOUBLE -> {
                double[] values = reader.getDoubles();
                yield doubles(row -> values[row]);
            }
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> text();
        };
    }

    private Copier booleans(boolean[] values) {
        return target.equals(Type.BOOLEAN)
                ? row -> out.addLong(values[row] ? 1 : 0)
                : throughText(row -> Boolean.toString(values[row]));
    }

    private Copier numbers(int scale) {
        IntToLongFunction values = integers();
        long greatest = target.scale() != scale || target.layout() != Type.Layout.LONG
                ? -1
                : switch (target.kind()) {
                    case SMALLINT -> Short.MAX_VALUE;
                    case INTEGER -> Integer.MAX_VALUE;
                    case BIGINT -> Long.MAX_VALUE;
                    case DECIMAL -> Math.powExact(10L, target.precision()) - 1;
                    default -> -1;
                };
        return within(greatest, values, row -> digits(BigDecimal.valueOf(values.applyAsLong(row), scale)));
    }

    private Copier unsigned() {
        IntToLongFunction values = integers();
        long mask = physical == PhysicalType.INT32 ? 0xFFFF_FFFFL : -1;
        return throughText(row -> Long.toUnsignedString(values.applyAsLong(row) & mask));
    }

    private Copier wideDecimals(int scale) {
        byte[][] values = reader.getBinaries();
        return throughText(row -> digits(new BigDecimal(new BigInteger(values[row]), scale)));
    }

    /** Where digits are kept, they are the float's own: as a double, 0.1 would be 0.10000000149011612. */
    private Copier floats(float[] values) {
        return target.isDecimal() || target.equals(Type.TEXT)
                ? throughText(row -> ValueText.format(Type.REAL, (double) values[row]))
                : doubles(row -> values[row]);
    }

    /** Without an exponent, unless the file's scale is absurd. */
    private static String digits(BigDecimal number) {
        return Math.abs((long) number.scale()) <= LARGEST_PLAIN_SCALE ? number.toPlainString() : number.toString();
    }

    private Copier doubles(IntToDoubleFunction values) {
        return target.equals(Type.DOUBLE)
                ? row -> out.addDouble(values.applyAsDouble(row))
                : throughText(row -> ValueText.format(Type.DOUBLE, values.applyAsDouble(row)));
    }

    private Copier text() {
        byte[] bytes = reader.getBinaryValues();
        int[] starts = reader.getBinaryStarts();
        int[] ends = reader.getBinaryEnds();
        return row -> ValueText.parse(column, bytes, starts[row], ends[row] - starts[row], out);
    }

    private Copier timestamps(IntToLongFunction micros) {
        return times(Type.TIMESTAMP, micros, SAFE_DAYS * MICROS_PER_DAY);
    }

    private Copier times(Type type, IntToLongFunction values, long safe) {
        return within(target.equals(type) ? safe : -1, values, row -> ValueText.format(type, values.applyAsLong(row)));
    }

    private IntToLongFunction micros(LogicalType.TimeUnit unit) {
        long[] values = reader.getLongs();
        return switch (unit) {
            case MILLIS -> row -> scaled(values[row], 1000);
            case MICROS -> row -> scaled(values[row], 1);
            case NANOS ->
                row -> rounded(
                        extremeNanosAreInfinite || values[row] == Long.MIN_VALUE
                                ? scaled(values[row], 1)
                                : values[row]);
        };
    }

    /** Spark's and Impala's form: nanoseconds of the day, then the Julian day. */
    private static IntToLongFunction legacyMicros(byte[][] values) {
        return row -> {
            ByteBuffer value = ByteBuffer.wrap(values[row]).order(ByteOrder.LITTLE_ENDIAN);
            return rounded(value.getLong()) + scaled((long) value.getInt() - JULIAN_DAY_OF_1970, MICROS_PER_DAY);
        };
    }

    /** To microseconds. A half goes where it does in PostgreSQL, which reads the fraction of a second as a double. */
    private static long rounded(long nanos) {
        double fraction = Math.floorMod(nanos, 1_000_000_000L) / 1e9;
        return Math.floorDiv(nanos, 1_000_000_000L) * 1_000_000 + (long) Math.rint(fraction * 1e6);
    }

    /** Writers use the extremes for infinity, which we do not have, and pandas the least for a missing time. */
    private static long scaled(long value, long factor) {
        if (value >= Long.MAX_VALUE / factor || value <= -Long.MAX_VALUE / factor) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "timestamp out of range");
        }
        return value * factor;
    }

    private IntToLongFunction integers() {
        if (physical == PhysicalType.INT32) {
            int[] values = reader.getInts();
            return row -> values[row];
        }
        long[] values = reader.getLongs();
        return row -> values[row];
    }

    /** Copies values no further than {@code greatest} from zero; none, if that is negative. */
    private Copier within(long greatest, IntToLongFunction values, IntFunction<String> text) {
        Copier otherwise = throughText(text);
        return row -> {
            long value = values.applyAsLong(row);
            if (value <= greatest && value >= -greatest) {
                out.addLong(value);
            } else {
                otherwise.copy(row);
            }
        };
    }

    private Copier throughText(IntFunction<String> text) {
        return row -> {
            byte[] bytes = text.apply(row).getBytes(StandardCharsets.UTF_8);
            ValueText.parse(column, bytes, 0, bytes.length, out);
        };
    }
}
