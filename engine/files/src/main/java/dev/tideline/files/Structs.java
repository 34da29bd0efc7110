package dev.tideline.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The types of files' structs. A field that is left out of one is still in its JSONB. */
public final class Structs {
    private static final int LONGEST_NAME = 63;

    private Structs() {}

    /** Leaves out the fields that SQL cannot name. One that occurs twice gets a type that holds both. */
    public static Type of(List<Column> fields) {
        Map<String, Type> types = new LinkedHashMap<>();
        for (Column field : fields) {
            int length = field.name().getBytes(StandardCharsets.UTF_8).length;
            if (length > 0 && length <= LONGEST_NAME && field.name().indexOf(0) < 0) {
                Type type = (field.type().element().isJson() && field.type().isArray()) ? Type.JSONB : field.type();
                types.merge(field.name(), type, Structs::common);
            }
        }
        return Type.struct(types.entrySet().stream()
                .map(field -> new Column(field.getKey(), field.getValue(), true))
                .toList());
    }

    /** With the fields of both. */
    static Type merged(Type left, Type right) {
        return of(Stream.concat(left.fields().stream(), right.fields().stream()).toList());
    }

    /** A floating type might change an exact number, so such a field stays JSONB. */
    private static Type common(Type left, Type right) {
        if (left.isJson() && right.isJson()) {
            return merged(left, right);
        }
        return CommonTypes.of(left, right)
                .filter(_ -> CommonTypes.isFloating(left.element()) == CommonTypes.isFloating(right.element()))
                .orElse(Type.JSONB);
    }
}
