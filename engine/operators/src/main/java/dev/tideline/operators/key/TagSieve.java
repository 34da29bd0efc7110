package dev.tideline.operators.key;

/** Two bits for each tag of an index that is too large for the processor's cache. Most absent keys are told without reading it. */
record TagSieve(int tags, long[] words) {
    private static final int TAGS_PER_WORD = 6;

    static TagSieve forTags(int count) {
        return new TagSieve(count, new long[Integer.highestOneBit(count / TAGS_PER_WORD + 1) * 2]);
    }

    void add(int tag) {
        words[word(tag)] |= bits(tag);
    }

    /** Moves the tags that may be present to the front, lists where they were, and returns how many they are. */
    int sift(int[] sought, int count, int[] places) {
        int kept = 0;
        for (int place = 0; place < count; place++) {
            int tag = sought[place];
            sought[kept] = tag;
            places[kept] = place;
            kept += Long.numberOfLeadingZeros(bits(tag) & ~words[word(tag)]) >>> 6;
        }
        return kept;
    }

    private int word(int tag) {
        return (int) (Integer.toUnsignedLong(tag) * words.length >>> Integer.SIZE);
    }

    private static long bits(int tag) {
        return 1L << tag | 1L << (tag >>> 6);
    }
}
