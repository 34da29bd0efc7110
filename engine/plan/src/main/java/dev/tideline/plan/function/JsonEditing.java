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

    /** An object or an array that is being written. Each part is copied as it comes, so that none is kept. */
    private static final class Container {
        private final ByteBuilder out = new ByteBuilder();
        private final boolean isObject;

        Container(boolean isObject) {
            this.isObject = isObject;
            out.int8(isObject ? '{' : '[');
        }

        Container add(Utf8Span part) {
            (out.size() > 1 ? out.int8(',') : out).add(part);
            return this;
        }

        Utf8Span close() {
            return out.int8(isObject ? '}' : ']').span();
        }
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
        Container joined = new Container(objects);
        Stream.of(left, right)
                .map(json -> objects || json.first() == '[' ? json.part(json.from() + 1, json.to() - 1) : json)
                .filter(inside -> inside.length() > 0)
                .forEach(joined::add);
        return JsonNormalizer.normalize(joined.close());
    }

    /** Without the members that have these keys, or the elements that are these strings. */
    public static Utf8Span without(Utf8Span json, Stream<Utf8Span> texts) {
        boolean isObject = requireContainer(json).first() == '{';
        Set<Utf8Span> unwanted = ArrayFunctions.setOf(texts);
        Container kept = new Container(isObject);
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            Utf8Span held = cursor.value();
            if (isObject
                    ? !unwanted.contains(cursor.key())
                    : held.first() != '"' || !unwanted.contains(JsonStrings.unquoted(held))) {
                kept.add(isObject ? member(cursor.quotedKey(), held) : held);
            }
        }
        return JsonNormalizer.normalize(kept.close());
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
        Container kept = new Container(kind == JsonKind.OBJECT);
        for (JsonCursor cursor = new JsonCursor(json); cursor.next(); ) {
            if (kind == JsonKind.ARRAY) {
                kept.add(withoutNulls(cursor.value()));
            } else if (cursor.value().first() != 'n') {
                kept.add(member(requoted(cursor.key()), withoutNulls(cursor.value())));
            }
        }
        return kept.close();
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
        Container members = new Container(true);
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
        return members.close();
    }

    private Utf8Span editedArray(Utf8Span json, int level) {
        int size = JsonCursor.count(json);
        int written = JsonFunctions.index(Utf8Span.of(path, level))
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_TEXT, "path element at position %d is not an integer".formatted(level + 1)));
        int index = written < 0 ? size + written : written;
        boolean isLast = level == path.size() - 1;
        boolean addsIfMissing = isLast && edit != Edit.DELETE && edit != Edit.REPLACE;
        Container elements = new Container(false);
        if (addsIfMissing && index < 0) {
            elements.add(value);
        }
        JsonCursor cursor = new JsonCursor(json);
        for (int place = 0; cursor.next(); place++) {
            if (place != index || !isLast) {
                elements.add(place == index ? edited(cursor.value(), level + 1) : cursor.value());
                continue;
            }
            switch (edit) {
                case DELETE -> {}
                case REPLACE, REPLACE_OR_ADD -> elements.add(value);
                case INSERT_BEFORE -> elements.add(value).add(cursor.value());
                case INSERT_AFTER -> elements.add(cursor.value()).add(value);
            }
        }
        if (addsIfMissing && index >= size) {
            elements.add(value);
        }
        return elements.close();
    }

    private static Utf8Span requoted(Utf8Span text) {
        return JsonStrings.quote(text, new ByteBuilder()).span();
    }

    private static Utf8Span member(Utf8Span quotedKey, Utf8Span held) {
        return new ByteBuilder().add(quotedKey).int8(':').add(held).span();
    }

    private static Utf8Span requireContainer(Utf8Span json) {
        if (JsonKind.of(json).isScalar()) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "cannot change a part of a JSON " + JsonKind.of(json));
        }
        return json;
    }
}
