package dev.tideline.columns.wire;

import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import org.jspecify.annotations.Nullable;

/** What is sent and stored for a {@link Type}. An array has the precision and scale of its elements. */
@WireName("Type")
record StoredType(
        Type.Kind kind, int precision, int scale, @Since(6) Type.@Nullable Kind element) {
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
                type.kind(), element.precision(), element.scale(), type.isArray() ? element.kind() : null);
    }

    private Type type() {
        Type.Kind named = element == null ? kind : element;
        if (named == null || named == Type.Kind.ARRAY) {
            throw new MalformedException("A type has no kind");
        }
        Type type = Type.of(named, precision, scale);
        return element == null ? type : Type.arrayOf(type);
    }
}
