package dev.tideline.files.parquet;

import static java.util.Objects.requireNonNull;

import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;

/** What a column's stored values stand for. A file says so with a logical type, or with the older converted type. */
public sealed interface Meaning {
    /** The meanings that need nothing more said. */
    enum Simple implements Meaning {
        /** A boolean, a signed number, text, or an INT96 time. */
        AS_STORED,
        UNSIGNED,
        HALF_FLOAT,
        DATE,
        INTERVAL,
        UUID
    }

    record Decimal(int scale) implements Meaning {}

    record TimeOfDay(long unitsPerSecond) implements Meaning {}

    /** A count since 1970: an instant if it is in UTC, and otherwise what a clock showed. */
    record Timestamp(long unitsPerSecond, boolean isInstant) implements Meaning {}

    record Unsupported(String name) implements Meaning {}

    static Meaning of(SchemaElement column) {
        if (column.isSetLogicalType() && requireNonNull(column.getLogicalType()).isSet()) {
            return of(requireNonNull(column.getLogicalType()));
        }
        if (!column.isSetConverted_type()) {
            return column.isSetLogicalType() ? new Unsupported("of a later version") : Simple.AS_STORED;
        }
        return switch (requireNonNull(column.getConverted_type())) {
            case UTF8, ENUM, JSON, INT_8, INT_16, INT_32, INT_64 -> Simple.AS_STORED;
            case UINT_8, UINT_16, UINT_32, UINT_64 -> Simple.UNSIGNED;
            case DECIMAL -> new Decimal(column.getScale());
            case DATE -> Simple.DATE;
            case INTERVAL -> Simple.INTERVAL;
            case TIME_MILLIS -> new TimeOfDay(1_000);
            case TIME_MICROS -> new TimeOfDay(1_000_000);
            case TIMESTAMP_MILLIS -> new Timestamp(1_000, true);
            case TIMESTAMP_MICROS -> new Timestamp(1_000_000, true);
            case BSON, LIST, MAP, MAP_KEY_VALUE ->
                new Unsupported(requireNonNull(column.getConverted_type()).name());
        };
    }

    private static Meaning of(LogicalType type) {
        return switch (requireNonNull(type.getSetField())) {
            case STRING, ENUM, JSON -> Simple.AS_STORED;
            case INTEGER -> requireNonNull(type.getINTEGER()).isIsSigned() ? Simple.AS_STORED : Simple.UNSIGNED;
            case DECIMAL -> new Decimal(requireNonNull(type.getDECIMAL()).getScale());
            case FLOAT16 -> Simple.HALF_FLOAT;
            case DATE -> Simple.DATE;
            case UUID -> Simple.UUID;
            case TIME ->
                new TimeOfDay(
                        perSecond(requireNonNull(requireNonNull(type.getTIME()).getUnit())));
            case TIMESTAMP ->
                new Timestamp(
                        perSecond(requireNonNull(
                                requireNonNull(type.getTIMESTAMP()).getUnit())),
                        requireNonNull(type.getTIMESTAMP()).isIsAdjustedToUTC());
            default -> new Unsupported(requireNonNull(type.getSetField()).name());
        };
    }

    private static long perSecond(TimeUnit unit) {
        return switch (requireNonNull(unit.getSetField())) {
            case MILLIS -> 1_000;
            case MICROS -> 1_000_000;
            case NANOS -> 1_000_000_000;
        };
    }
}
