package dev.tideline.dataflow.protocol;

import dev.tideline.columns.wire.MalformedException;

/** Checks the numbers by which a message's reader allocates. Records do so as they are made, and so as they are decoded. */
final class ClaimedCounts {
    static final int MOST_SPLITS = 1 << 25;

    private ClaimedCounts() {}

    static void within(int number, int least, int most, String what) {
        if (number < least || number > most) {
            throw new MalformedException(what + " cannot be " + number);
        }
    }

    static void splits(int... numbers) {
        for (int number : numbers) {
            within(number, 0, MOST_SPLITS, "A split's number");
        }
    }
}
