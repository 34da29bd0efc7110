package dev.tideline.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** A field is cast as it is read. This gives one of a file's struct whose values that could round, as in {@code "kg" as REAL}. */
    public static Optional<String> roundedField(Type declared, Type stored) {
        return declared.fields().stream()
                .flatMap(field -> stored.fields().stream()
                        .filter(own -> own.name().equalsIgnoreCase(field.name())
                                && (own.name().equals(field.name()) || !hasField(declared, own.name())))
                        .flatMap(own ->
                                mayRound(field.type().element(), own.type().element())
                                        ? Stream.of("\"%s\" as %s".formatted(own.name(), own.type()))
                                        : roundedField(field.type(), own.type()).stream()))
                .findFirst();
    }

    private static boolean hasField(Type struct, String name) {
        return struct.fields().stream().anyMatch(field -> field.name().equals(name));
    }

    private static boolean mayRound(Type declared, Type stored) {
        if (declared.isTime() && stored.isTime()) {
            return !CommonTypes.of(declared, stored).equals(Optional.of(declared));
        }
        if (declared.isNumeric() || !CommonTypes.isNumber(declared) || !CommonTypes.isNumber(stored)) {
            return false;
        }
        if (CommonTypes.isExact(declared)) {
            return CommonTypes.isFloating(stored) || stored.scale() > declared.scale();
        }
        return !stored.equals(Type.REAL)
                && !(declared.equals(Type.DOUBLE) && (stored.equals(Type.DOUBLE) || stored.equals(Type.INTEGER)));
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
