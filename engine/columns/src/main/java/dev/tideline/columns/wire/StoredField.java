package dev.tideline.columns.wire;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is sent and stored for a struct's field. The fields of one that is itself a struct follow it in the same list.
 *
 * @param members how many those are, not counting theirs
 */
record StoredField(String name, Type.Kind kind, int precision, int scale, Type.@Nullable Kind element, int members) {
    /** The first has no name, and stands for the struct itself. */
    static List<StoredField> allOf(Type struct) {
        return of("", struct).toList();
    }

    static Type struct(List<StoredField> all) {
        return next(all.iterator(), 0).type();
    }

    private static Stream<StoredField> of(String name, Type type) {
        Type element = type.element();
        StoredField own = new StoredField(
                name,
                type.kind(),
                element.precision(),
                element.scale(),
                type.isArray() ? element.kind() : null,
                type.fields().size());
        return Stream.concat(Stream.of(own), type.fields().stream().flatMap(field -> of(field.name(), field.type())));
    }

    private static Column next(Iterator<StoredField> rest, int depth) {
        StoredField field = rest.hasNext() ? rest.next() : null;
        if (field == null || field.name == null || depth > Type.MAX_STRUCT_DEPTH) {
            throw new MalformedException("A struct is incomplete, or too deep");
        }
        List<Column> members = new ArrayList<>();
        while (members.size() < field.members) {
            members.add(next(rest, depth + 1));
        }
        Type type = members.isEmpty()
                ? new StoredType(field.kind, field.precision, field.scale, field.element, null, null).type()
                : Type.struct(members);
        return new Column(field.name, type, true);
    }
}
