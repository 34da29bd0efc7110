package dev.tideline.plan.function;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.Zone;
import dev.tideline.plan.place.Place;
import dev.tideline.plan.place.ShapeText;
import org.jspecify.annotations.Nullable;

/** Functions that make JSON of SQL's values, spaced as PostgreSQL spaces it. A JSONB is that text, normalized. */
public final class JsonBuilding {
    private JsonBuilding() {}

    /** A value, then a zone. */
    public static Utf8Span ofValue(Arguments in) {
        return finished(
                add(in.orNull(0), in.type(0), in.zone().showingIso(), new ByteBuilder())
                        .span(),
                in);
    }

    /** Values, then a zone. */
    public static Utf8Span array(Arguments in) {
        Zone zone = in.zone().showingIso();
        ByteBuilder out = new ByteBuilder().int8('[');
        for (int index = 0; index < in.size() - 1; index++) {
            add(in.orNull(index), in.type(index), zone, out.add(index == 0 ? "" : ", "));
        }
        return finished(out.int8(']').span(), in);
    }

    /** Keys and values in turn, then a zone. */
    public static Utf8Span object(Arguments in, String colon, String comma) {
        if (in.size() % 2 == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "argument list must have even number of elements");
        }
        Zone zone = in.zone().showingIso();
        ByteBuilder out = new ByteBuilder().int8('{');
        for (int index = 0; index < in.size() - 1; index += 2) {
            addKey(in.orNull(index), in.type(index), zone, out.add(index == 0 ? "" : comma));
            add(in.orNull(index + 1), in.type(index + 1), zone, out.add(colon));
        }
        return finished(out.int8('}').span(), in);
    }

    /** One array of keys and values in turn, or an array of each. */
    public static Utf8Span ofTexts(Arguments in) {
        Vector keys = PackedArray.elements(in.bytes(0), Type.TEXT);
        boolean alternate = in.size() == 1;
        Vector values = alternate ? keys : PackedArray.elements(in.bytes(1), Type.TEXT);
        if (alternate ? keys.size() % 2 != 0 : keys.size() != values.size()) {
            throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "there must be as many values as keys");
        }
        ByteBuilder out = new ByteBuilder().int8('{');
        for (int index = 0; index < keys.size(); index += alternate ? 2 : 1) {
            if (keys.isNull(index)) {
                throw new SqlException(SqlState.NULL_NOT_ALLOWED, "null value not allowed for object key");
            }
            add(keys.get(index), Type.TEXT, Zone.UTC, out.add(index == 0 ? "" : ", "));
            add(values.get(alternate ? index + 1 : index), Type.TEXT, Zone.UTC, out.add(" : "));
        }
        return finished(out.int8('}').span(), in);
    }

    /** An array of values, which are already JSON, and what goes between them. */
    public static Utf8Span list(Arguments in) {
        return finished(
                joined(in, "[", json -> json == null ? Utf8Span.of("null") : json, "]")
                        .span(),
                in);
    }

    /** An array of objects, and what goes between their members. */
    public static Utf8Span merge(Arguments in) {
        return finished(
                joined(
                                in,
                                "{ ",
                                json -> json == null ? PackedArray.EMPTY : json.part(json.from() + 1, json.to() - 1),
                                " }")
                        .span(),
                in);
    }

    private static ByteBuilder joined(
            Arguments in, String open, java.util.function.Function<@Nullable Utf8Span, Utf8Span> text, String close) {
        Vector parts = PackedArray.elements(in.bytes(0), Type.TEXT);
        ByteBuilder out = new ByteBuilder().add(open);
        for (int index = 0; index < parts.size(); index++) {
            // PostgreSQL never breaks the line before a NULL.
            out.add(index == 0 ? PackedArray.EMPTY : parts.isNull(index) ? Utf8Span.of(", ") : in.bytes(1))
                    .add(text.apply(parts.isNull(index) ? null : Utf8Span.of(parts, index)));
        }
        return out.add(close);
    }

    /** Even a JSON is checked, since it may have become too deep. */
    public static Utf8Span finished(Utf8Span text, Arguments in) {
        return in.result().equals(Type.JSONB) ? JsonNormalizer.normalize(text) : JsonNormalizer.check(text);
    }

    private static void addKey(@Nullable Object key, Type type, Zone zone, ByteBuilder out) {
        if (key == null || type.isArray() || type.isJson()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "a key must be a scalar, and not null, an array or JSON");
        }
        Utf8Span json = add(key, type, zone, new ByteBuilder()).span();
        if (json.first() == '"') {
            out.add(json);
        } else {
            JsonStrings.quote(json, out);
        }
    }

    /** Writes a boxed value as JSON. */
    public static ByteBuilder add(@Nullable Object value, Type type, Zone zone, ByteBuilder out) {
        if (value == null) {
            return out.add("null");
        }
        return switch (type.kind()) {
            case BOOLEAN -> out.add(String.valueOf((long) value != 0));
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, JSON, JSONB -> out.add(type.format(value, zone));
            case REAL, DOUBLE ->
                Double.isFinite((double) value)
                        ? out.add(type.format(value, zone))
                        : quote(type.format(value, zone), out);
            case TIMESTAMP -> quote(type.format(value, zone).replaceFirst(" ", "T"), out);
            case TIMESTAMPTZ ->
                quote(
                        type.format(value, zone)
                                .replaceFirst(" ([\\d:.]+[-+]\\d\\d)(?=$| )", " $1:00")
                                .replaceFirst(" ", "T"),
                        out);
            case GEOMETRY ->
                out.add(ShapeText.geoJson(
                        Place.of(Utf8Span.of((String) value)).shape(), ShapeText.USUAL_DECIMALS, true));
            case TEXT,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    DATE,
                    TIME,
                    INTERVAL,
                    UUID,
                    BYTEA,
                    OID,
                    CHAR,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE -> quote(type.format(value, zone), out);
            case ARRAY -> {
                Vector elements = PackedArray.elements(Utf8Span.of((String) value), type.element());
                out.int8('[');
                for (int index = 0; index < elements.size(); index++) {
                    add(elements.get(index), type.element(), zone, out.add(index == 0 ? "" : ","));
                }
                yield out.int8(']');
            }
            case INT2VECTOR, OIDVECTOR -> add(value, type.asArray(), zone, out);
            case RECORD, PLACED_ELEMENT ->
                throw SqlException.notSupported("JSON of a record that is not a table's row or a ROW(...)");
        };
    }

    private static ByteBuilder quote(String text, ByteBuilder out) {
        return JsonStrings.quote(Utf8Span.of(text), out);
    }
}
