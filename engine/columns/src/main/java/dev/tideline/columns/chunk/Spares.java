package dev.tideline.columns.chunk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Arrays for decoded values. A new array is cold memory, and filling it costs more than decoding does.
 * So once a reader has shown that it gives arrays back, the same few are lent out again and again.
 */
final class Spares<A> {
    /** Enough for four columns of a whole stripe. Many more would not stay in the processor's cache anyway. */
    private static final int MAX_ARRAYS = 64;

    private final IntFunction<A> factory;
    private final int fullLength;
    private final List<A> arrays = new ArrayList<>();

    /** Nothing is lent until the first {@link #takeBack}. */
    private int lent = MAX_ARRAYS;

    Spares(IntFunction<A> factory, int fullLength) {
        this.factory = factory;
        this.fullLength = fullLength;
    }

    /** An array at least this long, with any content. */
    A lend(int length) {
        if (lent == MAX_ARRAYS || length < fullLength / 16) {
            return factory.apply(length);
        }
        if (lent == arrays.size()) {
            arrays.add(factory.apply(fullLength));
        }
        return arrays.get(lent++);
    }

    int size() {
        return arrays.size();
    }

    void takeBack() {
        lent = 0;
    }
}
