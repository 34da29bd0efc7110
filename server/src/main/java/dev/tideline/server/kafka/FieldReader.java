package dev.tideline.server.kafka;

import dev.tideline.columns.ByteStrings;
import dev.tideline.columns.Column;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.files.JsonValues;
import dev.tideline.files.TextValues;
import dev.tideline.files.ValueOptions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives one column its value from a message. JSON is read as a load reads it. */
public final class FieldReader {
    private static final Pattern EPOCH = Pattern.compile("-?\\d{1,18}(\\.\\d{1,20})?([eE][+-]?\\d{1,2})?");

    /** About 31,000 years. */
    private static final BigDecimal FURTHEST_MICROS = BigDecimal.TEN.pow(18);

    private final Column column;
    private final Origin origin;
    private final Optional<Object> otherwise;
    private final Zone zone;
    private final JsonValues json;
    private final TextValues text;

    /** @param otherwise for a message that has no such member */
    public FieldReader(Column column, Origin origin, Optional<Object> otherwise, Zone zone) {
        this.column = column;
        this.origin = origin;
        this.otherwise = otherwise;
        this.zone = zone;
        ValueOptions options = new ValueOptions(zone, true, null, null, false);
        this.json = new JsonValues(column, options);
        this.text = new TextValues(column, options);
        Type type = column.type();
        boolean isMoment = type.equals(Type.TIMESTAMP) || type.equals(Type.TIMESTAMPTZ);
        boolean fits = switch (origin.part()) {
            case NAMED, PATH -> origin.epochMicros() == 0 || isMoment;
            case KEY, MESSAGE -> true;
            case PARTITION, OFFSET -> type.isInteger();
            case TIMESTAMP -> isMoment;
            case TOPIC, ERROR -> type.equals(Type.TEXT);
        };
        if (!fits) {
            throw new SqlException(
                    SqlState.TYPE_MISMATCH,
                    "column \"%s\" is of type %s, which cannot take %s"
                            .formatted(
                                    column.name(),
                                    type,
                                    origin.epochMicros() == 0 ? "a message's " + origin.part() : "an EPOCH"));
        }
    }

    Column column() {
        return column;
    }

    Origin origin() {
        return origin;
    }

    void addMember(@Nullable Utf8Span member, VectorBuilder out) {
        if (member == null) {
            otherwise.ifPresentOrElse(out::add, out::addNull);
        } else if (JsonKind.of(member) == JsonKind.NULL) {
            out.addNull();
        } else if (origin.epochMicros() != 0) {
            addBytes(JsonKind.of(member) == JsonKind.STRING ? JsonStrings.unquoted(member) : member, out);
        } else {
            json.add(member, out);
        }
    }

    /** As they are for a BYTEA, and otherwise as the text of a value. */
    void addBytes(@Nullable Utf8Span bytes, VectorBuilder out) {
        if (bytes == null) {
            out.addNull();
        } else if (column.type().equals(Type.BYTEA)) {
            out.add(ByteStrings.pack(bytes.bytes(), bytes.from(), bytes.to()));
        } else {
            Utf8.check(bytes.bytes(), bytes.from(), bytes.to());
            if (origin.epochMicros() == 0) {
                text.add(bytes.bytes(), bytes.from(), bytes.to(), out);
            } else if (EPOCH.matcher(bytes.toString()).matches()) {
                addMoment(new BigDecimal(bytes.toString()), origin.epochMicros(), out);
            } else {
                throw Utf8.invalid(SqlState.INVALID_TEXT, "epoch", bytes.toString());
            }
        }
    }

    void addMoment(BigDecimal count, long unitMicros, VectorBuilder out) {
        BigDecimal micros = count.multiply(BigDecimal.valueOf(unitMicros)).setScale(0, RoundingMode.HALF_EVEN);
        if (micros.abs().compareTo(FURTHEST_MICROS) > 0) {
            throw new SqlException(SqlState.DATETIME_OVERFLOW, "timestamp out of range: " + count);
        }
        out.addLong(column.type().equals(Type.TIMESTAMP) ? zone.toLocal(micros.longValue()) : micros.longValue());
    }
}
