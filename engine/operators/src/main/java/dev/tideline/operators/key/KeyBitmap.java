package dev.tideline.operators.key;

/** A bit for each packed key. It stays in the processor's cache long after a hash index would have left it. */
final class KeyBitmap {
    private final long[] words;

    KeyBitmap(int codes) {
        words = new long[Math.ceilDiv(codes, Long.SIZE)];
    }

    /** Lists the first row of each code that is new, and returns how many there are. No branch depends on a bit. */
    int add(int[] codes, int count, int[] newRows) {
        long[] words = this.words;
        int added = 0;
        for (int row = 0; row < count; row++) {
            int code = codes[row];
            long word = words[code >>> 6];
            words[code >>> 6] = word | 1L << code;
            newRows[added] = row;
            added += (int) (~word >>> code) & 1;
        }
        return added;
    }

    long retainedBytes() {
        return 8L * words.length;
    }
}
