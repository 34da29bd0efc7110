package dev.tideline.lake;

import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.Structs;
import dev.tideline.files.parquet.ParquetStatistics;
import dev.tideline.files.parquet.ParquetTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Iceberg's fields, types and values as ours. */
final class IcebergColumns {
    private IcebergColumns() {}

    /** How a table remembers a field: by its id and, since JSON will show their names, its structs' members. */
    static String field(int id, SortedMap<Integer, String> members) {
        return id
                + members.entrySet().stream()
                        .map(member -> " " + member.getKey() + "=" + member.getValue())
                        .collect(Collectors.joining());
    }

    static String field(Types.NestedField field) {
        SortedMap<Integer, String> members = new TreeMap<>();
        addMembers(field, members);
        return field(field.fieldId(), members);
    }

    static int id(String field) {
        return Integer.parseInt(field.split(" ", 2)[0]);
    }

    private static void addMembers(Types.NestedField field, Map<Integer, String> members) {
        if (field.type().isNestedType()) {
            for (Types.NestedField part : field.type().asNestedType().fields()) {
                if (field.type().isStructType()) {
                    members.put(part.fieldId(), part.name());
                }
                addMembers(part, members);
            }
        }
    }

    static Type type(Types.NestedField field) {
        return type(field, 1);
    }

    private static Type type(Types.NestedField field, int depth) {
        return switch (field.type()) {
            case Types.BooleanType _ -> Type.BOOLEAN;
            case Types.IntegerType _ -> Type.INTEGER;
            case Types.LongType _ -> Type.BIGINT;
            case Types.FloatType _ -> Type.REAL;
            case Types.DoubleType _ -> Type.DOUBLE;
            case Types.DecimalType decimal -> Type.decimal(decimal.precision(), decimal.scale());
            case Types.DateType _ -> Type.DATE;
            case Types.TimeType _ -> Type.TIME;
            case Types.TimestampType time -> time.shouldAdjustToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
            case Types.StringType _ -> Type.TEXT;
            case Types.UUIDType _ -> Type.UUID;
            case Types.BinaryType _, Types.FixedType _ -> Type.BYTEA;
            case Types.ListType list
            when list.elementType().isPrimitiveType() ->
                Type.arrayOf(type(list.fields().getFirst()));
            case Types.StructType struct
            when depth <= Type.MAX_STRUCT_DEPTH ->
                Structs.of(struct.fields().stream()
                        .map(member -> new Column(member.name(), type(member, depth + 1), true))
                        .toList());
            case Types.ListType _, Types.MapType _, Types.StructType _ -> {
                field.type().asNestedType().fields().forEach(member -> type(member, depth + 1));
                yield Type.JSONB;
            }
            default ->
                throw new SqlException(
                        SqlState.NOT_SUPPORTED,
                        "Iceberg's type %s, of \"%s\", is not supported. List the table's other columns."
                                .formatted(field.type(), field.name()));
        };
    }

    /** Null if it is of no use. */
    static @Nullable Object bound(@Nullable ByteBuffer stored, Type type) {
        if (stored == null) {
            return null;
        }
        byte[] bytes = bytes(stored);
        if (type.isTime() && !type.equals(Type.DATE) && bytes.length == Integer.BYTES) {
            // The file was written while the column was a date.
            Object day = ParquetStatistics.bound(bytes, Type.DATE);
            return day == null
                    ? null
                    : Tentative.value(() -> ValueText.parse(type, ValueText.format(Type.DATE, day)))
                            .orElse(null);
        }
        return type.isDecimal() ? unscaled(new BigInteger(bytes), type) : ParquetStatistics.bound(bytes, type);
    }

    /** Of a partition, or a column's default. */
    static Object value(Object stored, Type type) {
        return switch (stored) {
            case Boolean truth -> truth ? 1L : 0L;
            case Integer _, Long _ -> ParquetTypes.requireInRange(type, ((Number) stored).longValue());
            case Float _, Double _ -> ((Number) stored).doubleValue();
            case BigDecimal decimal -> unscaled(decimal.setScale(type.scale()).unscaledValue(), type);
            case ByteBuffer buffer -> ByteStrings.pack(bytes(buffer));
            case CharSequence _, UUID _ -> ValueText.parse(type, stored.toString());
            default -> throw SqlException.notSupported("An Iceberg partition or default of the type " + type);
        };
    }

    private static Object unscaled(BigInteger digits, Type type) {
        return type.layout() == Type.Layout.LONG ? (Object) digits.longValueExact() : digits;
    }

    private static byte[] bytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return bytes;
    }
}
