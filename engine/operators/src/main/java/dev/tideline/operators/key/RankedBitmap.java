package dev.tideline.operators.key;

import java.util.Arrays;

/**
 * A read-only index of packed keys that fill little of their range. Each word has a bit for each of 32 codes, and above them
 * the number of bits set in all earlier words. That is a sixteenth of an array with an entry for every code, and so stays
 * in the processor's cache when the array would not.
 *
 * @param groups the keys' groups, in the order of their codes
 */
record RankedBitmap(long[] words, int[] groups) {
    /** @param direct each code's group plus one, or zero */
    static RankedBitmap of(int[] direct, int size) {
        long[] words = new long[Math.ceilDiv(direct.length, Integer.SIZE)];
        // Codes after the last key write to one place more.
        int[] groups = new int[size + 1];
        int rank = 0;
        for (int word = 0; word < words.length; word++) {
            long bits = (long) rank << Integer.SIZE;
            for (int code = word * Integer.SIZE; code < Math.min(direct.length, (word + 1) * Integer.SIZE); code++) {
                int isKey = -direct[code] >>> 31;
                bits |= (long) isKey << (code & 31);
                groups[rank] = direct[code] - 1;
                rank += isKey;
            }
            words[word] = bits;
        }
        return new RankedBitmap(words, groups);
    }

    /**
     * Gives each value its group, or ABSENT. A value's code is its distance from {@code start}, and is at most {@code last}.
     * Few codes are keys, so only the rows that have one are ranked.
     */
    void find(long[] values, int count, long start, long last, int[] found) {
        Arrays.fill(found, 0, count, GroupHashTable.ABSENT);
        for (int from = 0; from < count; from += Long.SIZE) {
            long hits = hits(values, from, Math.min(from + Long.SIZE, count), start, last);
            for (; hits != 0; hits &= hits - 1) {
                int row = from + Long.numberOfTrailingZeros(hits);
                int code = (int) (values[row] - start);
                long word = words[code >>> 5];
                int earlierKeys = (int) word & (1 << code) - 1;
                found[row] = groups[(int) (word >>> Integer.SIZE) + Integer.bitCount(earlierKeys)];
            }
        }
    }

    /** A bit for each row that has a key. Listing those rows would make each store's address wait for a load. */
    private long hits(long[] values, int from, int to, long start, long last) {
        long[] words = this.words;
        long hits = 0;
        for (int row = from; row < to; row++) {
            long distance = values[row] - start;
            int inside = ~(int) ((distance | (last - distance)) >> 63);
            int code = (int) distance & inside;
            hits |= (long) ((int) words[code >>> 5] >>> code & inside & 1) << row;
        }
        return hits;
    }
}
