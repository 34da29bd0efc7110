package dev.tideline.columns;

import java.util.List;

/**
 * One column of a batch. Vectors are immutable: whoever makes one gives up its arrays, so it may be
 * kept, and shared between threads. Arrays may be longer than {@link #size}.
 */
public sealed interface Vector permits LongVector, DoubleVector, WideVector, TextVector {
    int size();

    /** Which rows are NULL, or null if none is. The value under a NULL is arbitrary. */
    boolean[] nulls();

    /** The first {@code count} of the given rows, in that order. */
    Vector gather(int[] rows, int count);

    /** The value boxed as {@link Type.Layout} describes, or null. Not for inner loops. */
    Object get(int row);

    default boolean isNull(int row) {
        return nulls() != null && nulls()[row];
    }

    default Type.Layout layout() {
        return switch (this) {
            case LongVector _ -> Type.Layout.LONG;
            case DoubleVector _ -> Type.Layout.DOUBLE;
            case WideVector _ -> Type.Layout.WIDE;
            case TextVector _ -> Type.Layout.TEXT;
        };
    }

    static Vector of(Type type, List<?> values) {
        VectorBuilder builder = new VectorBuilder(type);
        values.forEach(builder::add);
        return builder.build();
    }
}
