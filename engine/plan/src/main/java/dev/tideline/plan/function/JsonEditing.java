package dev.tideline.plan.function;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Functions that give a changed copy of a JSONB. They write loose JSON, which is then normalized. */
public final class JsonEditing {
    /** What is done where a path ends. */
    public enum Edit {
        DELETE,
        REPLACE,
        REPLACE_OR_ADD,
        INSERT_BEFORE,
        INSERT_AFTER
    }

    private static final String INDENT = "    ";

    private final Vector path;
    private final Edit edit;
    private final Utf8Span value;

    private JsonEditing(Vector path, Edit edit, Utf8Span value) {
        this.path = path;
        this.edit = edit;
        this.value = value;
    }

    /** Objects are merged, and anything else is joined as arrays are. */
    public static Utf8Span join(Utf8Span left, Utf8Span right) {
        boolean objects = left.first() == '{' && right.first() == '{';
        List<Utf8Span> parts = Stream.of(left, right)
                .map(json -> objects || json.first() == '[' ? json.part(json.from() + 1, json.to() - 1) : json)
                .filter(inside -> inside.length() > 0)
                .toList();
        return JsonNormalizer.normalize(container(objects, parts));
    }

    /** Without the members that have these keys, or the elements that are these strings. */
    public static Utf8Span without(Utf8Span json, List<Utf8Span> texts) {
        boolean isObject = requireContainer(json).first() == '{';
        Set<Utf8Span> unwanted = new HashSet<>(texts);
        List<Utf8Span> kept = new ArrayList<>();
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            Utf8Span held = cursor.value();
            if (isObject
                    ? !unwanted.contains(cursor.key())
                    : held.first() != '"' || !unwanted.contains(JsonStrings.unquoted(held))) {
                kept.add(isObject ? member(cursor.quotedKey(), held) : held);
            }
        }
        return JsonNormalizer.normalize(container(isObject, kept));
    }

    public static Utf8Span withoutElement(Utf8Span json, long index) {
        if (json.first() == '{') {
            throw new SqlException(SqlState.INVALID_PARAMETER, "cannot delete from object using integer index");
        }
        return atPath(
                json,
                PackedArray.just(Long.toString(Math.clamp(index, -999_999_999, 999_999_999))),
                Edit.DELETE,
                PackedArray.EMPTY);
    }

    public static Utf8Span atPath(Utf8Span json, Utf8Span path, Edit edit, Utf8Span value) {
        boolean isEmpty = requireContainer(json).length() == 2;
        return path.length() == 0 || (isEmpty && (edit == Edit.DELETE || edit == Edit.REPLACE))
                ? json
                : JsonNormalizer.normalize(
                        new JsonEditing(PackedArray.elements(path, Type.TEXT), edit, value).edited(json, 0));
    }

    /** Without spaces, and without the members whose value is null. */
    public static Utf8Span withoutNulls(Utf8Span json) {
        JsonKind kind = JsonKind.of(json);
        if (kind.isScalar()) {
            return kind == JsonKind.STRING ? requoted(JsonStrings.unquoted(json)) : json;
        }
        Cancellation.check();
        List<Utf8Span> kept = new ArrayList<>();
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            if (kind == JsonKind.ARRAY) {
                kept.add(withoutNulls(cursor.value()));
            } else if (cursor.value().first() != 'n') {
                kept.add(member(requoted(cursor.key()), withoutNulls(cursor.value())));
            }
        }
        return container(kind == JsonKind.OBJECT, kept);
    }

    public static ByteBuilder pretty(Utf8Span json, int depth, ByteBuilder out) {
        if (JsonKind.of(json).isScalar()) {
            return out.add(json);
        }
        String separator = "\n";
        out.int8(json.first());
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); separator = ",\n") {
            Cancellation.check();
            out.add(separator + INDENT.repeat(depth + 1));
            pretty(
                    cursor.value(),
                    depth + 1,
                    json.first() == '{' ? out.add(cursor.quotedKey()).add(": ") : out);
        }
        return out.add("\n" + INDENT.repeat(depth)).int8(json.bytes()[json.to() - 1]);
    }

    private Utf8Span edited(Utf8Span json, int level) {
        if (path.isNull(level)) {
            throw new SqlException(
                    SqlState.NULL_NOT_ALLOWED, "path element at position %d is null".formatted(level + 1));
        }
        return switch (JsonKind.of(json)) {
            case OBJECT -> editedObject(json, level);
            case ARRAY -> editedArray(json, level);
            case STRING, NUMBER, BOOLEAN, NULL -> json;
        };
    }

    private Utf8Span editedObject(Utf8Span json, int level) {
        Utf8Span key = Utf8Span.of(path, level);
        boolean isLast = level == path.size() - 1;
        boolean found = false;
        List<Utf8Span> members = new ArrayList<>();
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            boolean matches = cursor.keyIs(key);
            found |= matches;
            if (!matches || !isLast) {
                members.add(member(cursor.quotedKey(), matches ? edited(cursor.value(), level + 1) : cursor.value()));
            } else if (edit == Edit.INSERT_BEFORE || edit == Edit.INSERT_AFTER) {
                throw new SqlException(SqlState.INVALID_PARAMETER, "cannot replace existing key");
            }
        }
        if (isLast && edit != Edit.DELETE && (found || edit != Edit.REPLACE)) {
            members.add(member(requoted(key), value));
        }
        return container(true, members);
    }

    private Utf8Span editedArray(Utf8Span json, int level) {
        List<Utf8Span> elements = JsonCursor.values(json);
        int written = JsonFunctions.index(Utf8Span.of(path, level))
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_TEXT, "path element at position %d is not an integer".formatted(level + 1)));
        int index = written < 0 ? elements.size() + written : written;
        boolean exists = index >= 0 && index < elements.size();
        if (level < path.size() - 1) {
            if (exists) {
                elements.set(index, edited(elements.get(index), level + 1));
            }
        } else if (exists) {
            switch (edit) {
                case DELETE -> elements.remove(index);
                case REPLACE, REPLACE_OR_ADD -> elements.set(index, value);
                case INSERT_BEFORE -> elements.add(index, value);
                case INSERT_AFTER -> elements.add(index + 1, value);
            }
        } else if (edit != Edit.DELETE && edit != Edit.REPLACE) {
            elements.add(index < 0 ? 0 : elements.size(), value);
        }
        return container(false, elements);
    }

    private static Utf8Span requoted(Utf8Span text) {
        return JsonStrings.quote(text, new ByteBuilder()).span();
    }

    private static Utf8Span member(Utf8Span quotedKey, Utf8Span held) {
        return new ByteBuilder().add(quotedKey).int8(':').add(held).span();
    }

    private static Utf8Span container(boolean isObject, List<Utf8Span> parts) {
        ByteBuilder out = new ByteBuilder().int8(isObject ? '{' : '[');
        parts.forEach(part -> (out.size() > 1 ? out.int8(',') : out).add(part));
        return out.int8(isObject ? '}' : ']').span();
    }

    private static Utf8Span requireContainer(Utf8Span json) {
        if (JsonKind.of(json).isScalar()) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "cannot change a part of a JSON " + JsonKind.of(json));
        }
        return json;
    }
}
