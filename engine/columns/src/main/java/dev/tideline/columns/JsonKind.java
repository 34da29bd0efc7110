package dev.tideline.columns;

import java.util.Locale;

/** What a JSON value is, in the order in which JSONB sorts them. */
public enum JsonKind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT;

    /** Of a sound value with no spaces before it. */
    public static JsonKind of(Utf8Span value) {
        return switch (value.first()) {
            case 'n' -> NULL;
            case '"' -> STRING;
            case 't', 'f' -> BOOLEAN;
            case '[' -> ARRAY;
            case '{' -> OBJECT;
            default -> NUMBER;
        };
    }

    public boolean isScalar() {
        return this != ARRAY && this != OBJECT;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
