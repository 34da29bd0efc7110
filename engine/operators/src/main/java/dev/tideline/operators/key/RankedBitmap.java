package dev.tideline.operators.key;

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

    /** Gives each value its group, or ABSENT. A value's code is its distance from {@code start}, and is at most {@code last}. */
    void find(long[] values, int count, long start, long last, int[] found) {
        long[] words = this.words;
        int[] groups = this.groups;
        for (int row = 0; row < count; row++) {
            long distance = values[row] - start;
            int outside = (int) ((distance | (last - distance)) >> 63);
            int code = (int) distance & ~outside;
            long word = words[code >>> 5];
            // The code's own bit becomes the sign, and the later codes' bits drop off.
            int upToCode = (int) word << ~code;
            int rank = (int) (word >>> Integer.SIZE) + Integer.bitCount(upToCode << 1);
            int absent = ~upToCode >> 31 | outside;
            found[row] = groups[rank & ~absent] | absent;
        }
    }
}
