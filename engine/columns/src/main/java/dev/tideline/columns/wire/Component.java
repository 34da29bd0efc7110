package dev.tideline.columns.wire;

import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One component of a record. Its default is zero, false, an empty container or null. A default is never written, so a
 * record that does not use a new component has the bytes that it had before there was one.
 */
final class Component {
    final String name;
    final int since;
    final Type type;
    final boolean ignorable;
    final Format format;

    /** A hash of its name and type. */
    final int signature;

    private final Class<?> raw;
    private final Object zero;
    private final boolean container;

    Component(RecordComponent declared) {
        name = Label.of(declared).name();
        since = Label.of(declared).since();
        type = declared.getGenericType();
        ignorable = declared.isAnnotationPresent(Ignorable.class);
        signature = NameTags.of(name + " " + kind(type));
        raw = declared.getType();
        zero = raw.isPrimitive() ? Array.get(Array.newInstance(raw, 1), 0) : null;
        container = type instanceof ParameterizedType;
        // Where null is the default it is never written, and needs no mark.
        format = container || raw.isPrimitive() ? Formats.of(type) : Formats.present(raw);
    }

    boolean isDefault(Object value) {
        if (!container) {
            return zero == null ? value == null : zero.equals(value);
        }
        if (value == null) {
            return false;
        }
        if (raw == Optional.class) {
            return ((Optional<?>) value).isEmpty();
        }
        return raw == Map.class ? ((Map<?, ?>) value).isEmpty() : ((Collection<?>) value).isEmpty();
    }

    Object defaultValue() {
        if (!container) {
            return zero;
        }
        if (raw == List.class) {
            return new ArrayList<>();
        }
        if (raw == Set.class) {
            return new LinkedHashSet<>();
        }
        return raw == Map.class ? new LinkedHashMap<>() : Optional.empty();
    }

    /** Leaves out the names of our own types, which may change. */
    private static String kind(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                kind(generic.getRawType())
                        + Arrays.stream(generic.getActualTypeArguments())
                                .map(Component::kind)
                                .toList();
            case WildcardType wildcard -> kind(wildcard.getUpperBounds()[0]);
            case Class<?> plain when plain.isEnum() -> "enum";
            case Class<?> plain when StoredType.standIn(plain).isRecord() -> "record";
            case Class<?> plain when plain.isSealed() -> "sealed";
            default -> type.getTypeName();
        };
    }
}
