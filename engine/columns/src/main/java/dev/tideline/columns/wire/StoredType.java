package dev.tideline.columns.wire;

import dev.tideline.columns.Type;

/** What is sent and stored for a {@link Type}. */
@WireName("Type")
record StoredType(Type.Kind kind, int precision, int scale) {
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
        return new StoredType(type.kind(), type.precision(), type.scale());
    }

    private Type type() {
        if (kind == null) {
            throw new MalformedException("A type has no kind");
        }
        return Type.of(kind, precision, scale);
    }
}
