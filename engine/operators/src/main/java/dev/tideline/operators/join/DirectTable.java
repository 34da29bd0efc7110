package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;

/** The right input of a join on one whole number, in which a key's place is its distance from the least. Immutable. */
sealed interface DirectTable permits DenseTable, DenseKeySet {
    /** As {@link JoinTable#probe}. */
    Sink probe(JoinOutput out);

    long[] keys();

    static LongVector keys(Batch batch, JoinShape.Input input) {
        return (LongVector) batch.column(input.keys().getFirst());
    }

    /** The keys of the places whose bits are set, of which there are so many. */
    static long[] keysAt(long[] taken, long least, int count) {
        long[] keys = new long[count];
        int listed = 0;
        for (int index = 0; index < taken.length; index++) {
            for (long word = taken[index]; word != 0; word &= word - 1) {
                keys[listed++] = least + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return keys;
    }
}
