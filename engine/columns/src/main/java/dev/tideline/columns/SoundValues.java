package dev.tideline.columns;

import java.util.function.Predicate;

/** Searches for {@link Type#firstUnsound}. */
final class SoundValues {
    private SoundValues() {}

    static int firstOutside(Vector vector, long least, long greatest, int rows) {
        long[] values = ((LongVector) vector).values();
        for (int row = 0; row < rows; row++) {
            if ((values[row] < least || values[row] > greatest) && !vector.isNull(row)) {
                return row;
            }
        }
        return rows;
    }

    static int firstThatFails(Vector values, int rows, Predicate<Object> isSound) {
        for (int row = 0; row < rows; row++) {
            if (!values.isNull(row) && !isSound.test(values.get(row))) {
                return row;
            }
        }
        return rows;
    }
}
