package dev.tideline.plan.function;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions that read a JSON or a JSONB. They go over its text, and give parts of that. */
public final class JsonFunctions {
    private static final Pattern INDEX = Pattern.compile("\\s*[+-]?\\d{1,9}");

    private JsonFunctions() {}

    /** {@code json -> key} or {@code json -> index}. */
    public static @Nullable Utf8Span part(Arguments in) {
        Utf8Span json = JsonCursor.trimmed(in.bytes(0));
        if (in.type(1).kind() == Type.Kind.TEXT) {
            return json.first() == '{' ? JsonCursor.member(json, in.bytes(1), isJson(in)) : null;
        }
        // As in PostgreSQL, a JSONB that is a scalar passes for an array of itself.
        if (!isJson(in) && JsonKind.of(json).isScalar()) {
            return in.integer(1) == 0 || in.integer(1) == -1 ? json : null;
        }
        return element(json, in.integer(1));
    }

    /** The steps are an array, or else all the later arguments. */
    public static @Nullable Utf8Span atPath(Arguments in) {
        Utf8Span json = JsonCursor.trimmed(in.bytes(0));
        Vector steps = in.size() == 2 && in.type(1).isArray() ? PackedArray.elements(in.bytes(1), Type.TEXT) : null;
        for (int index = 0; json != null && index < (steps == null ? in.size() - 1 : steps.size()); index++) {
            if (steps != null && steps.isNull(index)) {
                return null;
            }
            Utf8Span step = steps == null ? in.bytes(index + 1) : Utf8Span.of(steps, index);
            if (json.first() == '{') {
                json = JsonCursor.member(json, step, isJson(in));
            } else {
                OptionalInt place = index(step);
                json = place.isPresent() ? element(json, place.getAsInt()) : null;
            }
        }
        return json;
    }

    /** A string loses its quotes, and JSON's null becomes SQL's. */
    public static @Nullable Utf8Span asText(@Nullable Utf8Span json) {
        return json == null || json.first() == 'n' ? null : json.first() == '"' ? JsonStrings.unquoted(json) : json;
    }

    public static long length(Utf8Span json) {
        return JsonCursor.count(require(JsonKind.ARRAY, json, "get the array length of"));
    }

    public static Utf8Span object(Utf8Span json) {
        return require(JsonKind.OBJECT, json, "make a row of");
    }

    public static Utf8Span objects(Utf8Span json) {
        for (JsonCursor cursor = new JsonCursor(require(JsonKind.ARRAY, json, "take apart")); cursor.next(); ) {
            object(cursor.value());
        }
        return json;
    }

    public static Utf8Span flatArray(Utf8Span json) {
        for (JsonCursor cursor = new JsonCursor(require(JsonKind.ARRAY, json, "take apart")); cursor.next(); ) {
            if (JsonKind.of(cursor.value()) == JsonKind.ARRAY) {
                throw SqlException.notSupported("An array of more than one dimension");
            }
        }
        return json;
    }

    public static Utf8Span asSpelled(Utf8Span json, Utf8Span name) {
        if (JsonKind.of(json) != JsonKind.OBJECT || JsonCursor.member(json, name, false) != null) {
            return json;
        }
        String wanted = name.toString();
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            if (cursor.key().toString().equalsIgnoreCase(wanted)) {
                return JsonStrings.quote(name, new ByteBuilder().add("{"))
                        .add(": ")
                        .add(cursor.value())
                        .add("}")
                        .span();
            }
        }
        return json;
    }

    /** What a container holds, as an array. */
    public static Utf8Span values(JsonKind kind, Utf8Span json, UnaryOperator<@Nullable Utf8Span> change) {
        ByteBuilder out = new ByteBuilder();
        for (JsonCursor cursor = new JsonCursor(require(kind, json, "take apart")); cursor.next(); ) {
            PackedArray.add(out, change.apply(cursor.value()));
        }
        return out.span();
    }

    public static Utf8Span keys(Utf8Span json) {
        ByteBuilder out = new ByteBuilder();
        for (JsonCursor cursor = new JsonCursor(require(JsonKind.OBJECT, json, "take apart")); cursor.next(); ) {
            PackedArray.add(out, cursor.key());
        }
        return out.span();
    }

    /** Whether a JSONB has this key, or is or holds this string. */
    public static boolean has(Utf8Span json, Utf8Span text) {
        return switch (JsonKind.of(json)) {
            case OBJECT -> JsonCursor.member(json, text, false) != null;
            case ARRAY -> JsonCursor.values(json).anyMatch(element -> isString(element, text));
            case STRING, NUMBER, BOOLEAN, NULL -> isString(json, text);
        };
    }

    /** How many of an array's texts a JSONB has, or lacks. */
    public static long count(Arguments in, boolean present) {
        return texts(in.bytes(1))
                .filter(text -> {
                    Cancellation.check();
                    return has(in.bytes(0), text) == present;
                })
                .count();
    }

    /** Those of an array's texts that are not NULL. */
    public static Stream<Utf8Span> texts(Utf8Span array) {
        return Utf8Span.allOf(PackedArray.elements(array, Type.TEXT)).stream().filter(Objects::nonNull);
    }

    /** {@code whole @> part}. Only at the top may an array contain a bare scalar. */
    public static boolean contains(Utf8Span whole, Utf8Span part) {
        return (whole.first() == '[' && JsonKind.of(part).isScalar()) ? anyCovers(whole, part) : covers(whole, part);
    }

    /** The text of a JSONB that is to become a number or a truth value. */
    public static Utf8Span scalar(Utf8Span json, String wanted) {
        if (!JsonKind.of(json).toString().equals(wanted)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "cannot cast jsonb %s to a %s".formatted(JsonKind.of(json), wanted));
        }
        return json;
    }

    private static boolean isString(Utf8Span json, Utf8Span text) {
        return json.first() == '"' && JsonStrings.unquoted(json).equals(text);
    }

    static OptionalInt index(Utf8Span step) {
        String text = step.toString();
        return INDEX.matcher(text).matches() ? OptionalInt.of(Integer.parseInt(text.strip())) : OptionalInt.empty();
    }

    private static boolean covers(Utf8Span whole, Utf8Span part) {
        JsonKind kind = JsonKind.of(part);
        if (kind != JsonKind.of(whole)) {
            return false;
        }
        if (kind.isScalar()) {
            return whole.equals(part) || (kind == JsonKind.NUMBER && isSameNumber(whole, part));
        }
        for (JsonCursor wanted = new JsonCursor(part); wanted.next(); ) {
            Cancellation.check();
            Utf8Span held = kind == JsonKind.ARRAY ? null : JsonCursor.member(whole, wanted.key(), false);
            boolean found = kind == JsonKind.ARRAY
                    ? anyCovers(whole, wanted.value())
                    : (held != null && covers(held, wanted.value()));
            if (!found) {
                return false;
            }
        }
        return true;
    }

    private static boolean anyCovers(Utf8Span array, Utf8Span part) {
        for (JsonCursor cursor = new JsonCursor(array); cursor.next(); ) {
            if (covers(cursor.value(), part)) {
                return true;
            }
        }
        return false;
    }

    /** In a JSONB, equal numbers differ at most in the zeros that end a fraction. */
    private static boolean isSameNumber(Utf8Span left, Utf8Span right) {
        return withoutLastZeros(left).equals(withoutLastZeros(right));
    }

    private static Utf8Span withoutLastZeros(Utf8Span number) {
        byte[] bytes = number.bytes();
        int point = number.from();
        while (point < number.to() && bytes[point] != '.') {
            point++;
        }
        int end = number.to();
        while (end > point && (bytes[end - 1] == '0' || end - 1 == point)) {
            end--;
        }
        return number.part(number.from(), end);
    }

    /** A negative index counts from the end. */
    private static @Nullable Utf8Span element(Utf8Span json, long index) {
        if (json.first() != '[') {
            return null;
        }
        long left = index < 0 ? JsonCursor.count(json) + index : index;
        for (JsonCursor cursor = new JsonCursor(json); left >= 0 && cursor.next(); left--) {
            if (left == 0) {
                return cursor.value();
            }
        }
        return null;
    }

    private static Utf8Span require(JsonKind kind, Utf8Span json, String purpose) {
        Utf8Span value = JsonCursor.trimmed(json);
        if (JsonKind.of(value) != kind) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "cannot %s a JSON %s: it must be an %s".formatted(purpose, JsonKind.of(value), kind));
        }
        return value;
    }

    private static boolean isJson(Arguments in) {
        return in.type(0).kind() == Type.Kind.JSON;
    }
}
