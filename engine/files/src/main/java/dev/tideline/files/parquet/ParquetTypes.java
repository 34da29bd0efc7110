package dev.tideline.files.parquet;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.Structs;
import dev.tideline.files.parquet.ParquetFile.Field;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/** The type that holds every value of a Parquet column. */
public final class ParquetTypes {
    private ParquetTypes() {}

    /** A list of plain values is an array. Whatever else is nested is a JSONB. */
    public static Type of(Field field) {
        if (!field.isNested()) {
            return ofLeaf(field.schema());
        }
        Field element = field.isList() ? field.element() : field;
        return element.children().isEmpty() && element.repetition() == 1
                ? Type.arrayOf(ofLeaf(element.schema()))
                : Type.JSONB;
    }

    /** As {@link #of}, but a struct declares its fields. */
    public static Type withFields(Field field) {
        return withFields(field, 1);
    }

    private static Type withFields(Field field, int depth) {
        if (field.children().isEmpty() || field.isRepeated() || field.isList() || field.isMap()) {
            return field.leaves().findAny().isEmpty() ? Type.JSONB : of(field);
        }
        return Structs.of(
                depth > Type.MAX_STRUCT_DEPTH
                        ? List.of()
                        : field.children().stream()
                                .map(member -> new Column(member.name(), withFields(member, depth + 1), true))
                                .toList());
    }

    public static Type ofLeaf(SchemaElement schema) {
        return switch (Meaning.of(schema)) {
            case Meaning.Simple.AS_STORED -> asStored(schema);
            case Meaning.Simple.UNSIGNED ->
                schema.getType() == org.apache.parquet.format.Type.INT32 ? Type.BIGINT : Type.decimal(20, 0);
            case Meaning.Simple.HALF_FLOAT -> Type.REAL;
            case Meaning.Simple.DATE -> Type.DATE;
            case Meaning.Simple.INTERVAL -> Type.INTERVAL;
            case Meaning.Simple.UUID -> Type.UUID;
            case Meaning.Decimal(int scale) -> {
                LogicalType type = schema.getLogicalType();
                int precision = type != null && type.isSetDECIMAL()
                        ? Objects.requireNonNull(type.getDECIMAL()).getPrecision()
                        : schema.getPrecision();
                yield precision > 0 && precision <= Type.MAX_PRECISION && scale >= 0 && scale <= precision
                        ? Type.decimal(precision, scale)
                        : Type.TEXT;
            }
            case Meaning.TimeOfDay _ -> Type.TIME;
            case Meaning.Timestamp timestamp -> timestamp.isInstant() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
            // Reading it fails, unless it has only NULLs.
            case Meaning.Unsupported _ -> Type.TEXT;
        };
    }

    /** Whether a column's stored numbers or bytes are, just as they are, values of the target if they are in its range. */
    static boolean isStoredAsHeld(ParquetFile file, Field field, Type target) {
        if (field.isNested()) {
            return false;
        }
        Type own = ofLeaf(field.schema());
        boolean isInteger = asStored(field.schema()).isInteger();
        boolean isOurCalendar = !ParquetTimes.hasLegacyCalendar(file, "legacyDateTime", "3.0");
        return switch (Meaning.of(field.schema())) {
            case Meaning.Simple.AS_STORED ->
                isInteger
                        ? target.isInteger()
                        : own.equals(target)
                                && (own.equals(Type.DOUBLE)
                                        || (own.equals(Type.TEXT)
                                                && field.schema().getType()
                                                        == org.apache.parquet.format.Type.BYTE_ARRAY));
            case Meaning.Decimal(int scale) ->
                isInteger && target.isDecimal() && target.scale() == scale && target.layout() == Type.Layout.LONG;
            case Meaning.Simple.DATE -> isInteger && own.equals(target) && isOurCalendar;
            case Meaning.Timestamp time ->
                isInteger && own.equals(target) && isOurCalendar && time.unitsPerSecond() == Interval.SECOND;
            default -> false;
        };
    }

    /** For a type that is held in a long. */
    public static long requireInRange(Type type, long value) {
        return (long) ValueText.parse(type, ValueText.format(type, value));
    }

    private static Type asStored(SchemaElement schema) {
        return switch (Objects.requireNonNull(schema.getType(), "a column has no type")) {
            case BOOLEAN -> Type.BOOLEAN;
            case INT32 -> Type.INTEGER;
            case INT64 -> Type.BIGINT;
            case INT96 -> Type.TIMESTAMPTZ;
            case FLOAT -> Type.REAL;
            case DOUBLE -> Type.DOUBLE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                boolean isJson = schema.getConverted_type() == ConvertedType.JSON
                        || Optional.ofNullable(schema.getLogicalType())
                                .filter(LogicalType::isSetJSON)
                                .isPresent();
                yield isJson
                        ? Type.JSONB
                        : schema.isSetLogicalType() || schema.isSetConverted_type() ? Type.TEXT : Type.BYTEA;
            }
        };
    }
}
