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

    /** For values that are packed into text. One that cannot even be read is not sound. */
    static int firstUnreadable(Vector values, int rows, Predicate<Utf8Span> isSound) {
        int row = 0;
        try {
            for (; row < rows; row++) {
                if (!values.isNull(row)) {
                    Utf8Span value = Utf8Span.of(values, row);
                    Utf8.check(value.bytes(), value.from(), value.to());
                    if (!isSound.test(value)) {
                        return row;
                    }
                }
            }
        } catch (IndexOutOfBoundsException _) {
            return row;
        }
        return rows;
    }
}
