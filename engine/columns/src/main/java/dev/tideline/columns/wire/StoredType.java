package dev.tideline.columns.wire;

import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is sent and stored for a {@link Type}. An array has the precision and scale of its elements. */
@WireName("Type")
record StoredType(
        Type.Kind kind,
        int precision,
        int scale,
        @Since(6) Type.@Nullable Kind element,
        @Since(14) @Nullable EnumLabels labels,
        @Since(14) @Nullable List<StoredField> fields) {
    /** The record that stands for a class in all formats: itself, unless it is {@link Type}. */
    static Class<?> standIn(Class<?> declared) {
        return declared == Type.class ? StoredType.class : declared;
    }

    /** A format of types, from one of this record. */
    static Format convert(Format stored) {
        return Format.of(
                Type.class, (out, type) -> stored.write(out, of(type)), in -> ((StoredType) stored.read(in)).type());
    }

    private static StoredType of(Type type) {
        Type element = type.element();
        return new StoredType(
                type.kind(),
                element.precision(),
                element.scale(),
                type.isArray() ? element.kind() : null,
                element.enumLabels().orElse(null),
                type.fields().isEmpty() ? List.of() : StoredField.allOf(type));
    }

    Type type() {
        if (fields != null && !fields.isEmpty()) {
            return StoredField.struct(fields);
        }
        Type.Kind named = element == null ? kind : element;
        if (named == null || named == Type.Kind.ARRAY || (named == Type.Kind.ENUM) != (labels != null)) {
            throw new MalformedException("A type has no kind");
        }
        if (named == Type.Kind.BPCHAR && (precision < 0 || precision > PaddedTextType.LONGEST)) {
            throw new MalformedException("A type is too long");
        }
        if (labels != null && (labels.name() == null || labels.labels() == null)) {
            throw new MalformedException("An enum is incomplete");
        }
        Type type = labels == null ? Type.of(named, precision, scale) : labels.type();
        return element == null ? type : Type.arrayOf(type);
    }
}
