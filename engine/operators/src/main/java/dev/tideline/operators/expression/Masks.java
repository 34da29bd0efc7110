package dev.tideline.operators.expression;

import dev.tideline.columns.LongVector;
import java.util.Arrays;

/** Work on null masks and on lists of positions. */
final class Masks {
    private Masks() {}

    static boolean[] either(boolean[] left, boolean[] right, int size) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        boolean[] either = new boolean[size];
        for (int i = 0; i < size; i++) {
            either[i] = left[i] | right[i];
        }
        return either;
    }

    static boolean[] both(boolean[] left, boolean[] right, int size) {
        if (left == null || right == null) {
            return null;
        }
        boolean[] both = new boolean[size];
        for (int i = 0; i < size; i++) {
            both[i] = left[i] & right[i];
        }
        return both;
    }

    static boolean isSet(boolean[] mask, int position) {
        return mask != null && mask[position];
    }

    static boolean isAll(boolean[] mask, int size) {
        return mask != null && size > 0 && mask[0] && Arrays.mismatch(mask, 0, size - 1, mask, 1, size) < 0;
    }

    static int dropNulls(int[] positions, int count, boolean[] nulls) {
        if (nulls == null) {
            return count;
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int position = positions[i];
            positions[kept] = position;
            kept += nulls[position] ? 0 : 1;
        }
        return kept;
    }

    static int[] everyPosition(int size) {
        int[] positions = new int[size];
        for (int i = 0; i < size; i++) {
            positions[i] = i;
        }
        return positions;
    }

    static LongVector trueAt(int[] positions, int count, boolean[] nulls, int size) {
        long[] values = new long[size];
        for (int i = 0; i < count; i++) {
            values[positions[i]] = 1;
        }
        return new LongVector(values, nulls, size);
    }
}
