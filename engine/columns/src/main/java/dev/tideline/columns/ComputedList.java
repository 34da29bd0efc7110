package dev.tideline.columns;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes each element when it is read. An object for each part of a large value would take over ten times its bytes. */
final class ComputedList<T extends @Nullable Object> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final IntFunction<T> element;

    ComputedList(int size, IntFunction<T> element) {
        this.size = size;
        this.element = element;
    }

    @Override
    public T get(int index) {
        return element.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
