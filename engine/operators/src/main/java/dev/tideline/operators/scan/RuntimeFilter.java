package dev.tideline.operators.scan;

import dev.tideline.columns.RowHash;
import java.util.stream.LongStream;

/**
 * Tells which values of a long column may be among a set of keys, so that a scan can drop rows that a
 * join would drop later. It may pass other values too. It never passes NULL.
 *
 * @param column numbers the scan's columns
 * @param exact whether the words hold a bit for each value from the minimum on, rather than a Bloom filter
 */
public record RuntimeFilter(int column, long minimum, long maximum, boolean exact, long[] words) {
    private static final int BLOOM_BITS_PER_KEY = 16;
    private static final int LEAST_SAMPLE = 1024;
    private static final int PATTERN_SHIFT = 28;
    private static final int PATTERN_BITS = 10;

    /** Words with four bits set, or now and then fewer. Looking one up is quicker than making it. */
    private static final long[] PATTERNS = LongStream.range(0, 1 << PATTERN_BITS)
            .map(number -> RowHash.mix(number + 1))
            .map(bits -> 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18))
            .toArray();

    /** A bitmap this small stays in the processor's cache, and is cheaper to test than any Bloom filter. */
    private static final long SMALL_BITMAP_BITS = 1 << 21;

    public static RuntimeFilter of(int column, long[] keys, int count) {
        if (count == 0) {
            return new RuntimeFilter(column, 1, 0, true, new long[1]);
        }
        long minimum = keys[0];
        long maximum = keys[0];
        for (int i = 0; i < count; i++) {
            minimum = Math.min(minimum, keys[i]);
            maximum = Math.max(maximum, keys[i]);
        }
        long bloomBits = Long.highestOneBit((long) count * BLOOM_BITS_PER_KEY + Long.SIZE) * 2;
        long span = maximum - minimum;
        boolean exact = span >= 0 && span < Math.max(SMALL_BITMAP_BITS, 2 * bloomBits);
        long[] words = new long[Math.toIntExact(exact ? span / Long.SIZE + 1 : bloomBits / Long.SIZE)];
        for (int i = 0; i < count; i++) {
            if (exact) {
                words[(int) (keys[i] - minimum >>> 6)] |= 1L << keys[i] - minimum;
            } else {
                long hash = hash(keys[i]);
                words[word(hash, words.length)] |= bloomBits(hash);
            }
        }
        return new RuntimeFilter(column, minimum, maximum, exact, words);
    }

    /** Whether every value in its range passes. */
    boolean isOnlyARange() {
        long keys = 0;
        for (int index = 0; exact && index < words.length; index++) {
            keys += Long.bitCount(words[index]);
        }
        return exact && keys == maximum - minimum + 1;
    }

    /** Writes a bit for each value, set if it passes. The values must be within the filter's range. */
    void test(long[] values, int count, long[] passed) {
        for (int from = 0; from < count; from += Long.SIZE) {
            int to = Math.min(count, from + Long.SIZE);
            passed[from >>> 6] = exact ? testBitmap(values, from, to) : testBloom(values, from, to);
        }
    }

    /** Whether a test of a good many values passed so many that testing more would cost more than it saves. */
    static boolean dropsFew(long[] passed, int count) {
        int kept = 0;
        for (int word = 0; word < count / Long.SIZE; word++) {
            kept += Long.bitCount(passed[word]);
        }
        return count >= LEAST_SAMPLE && kept > count - count / 4;
    }

    private long testBitmap(long[] values, int from, int to) {
        long bits = 0;
        for (int i = from; i < to; i++) {
            long distance = values[i] - minimum;
            bits |= (words[(int) (distance >>> 6)] >>> distance & 1) << i;
        }
        return bits;
    }

    private long testBloom(long[] values, int from, int to) {
        long[] words = this.words;
        long bits = 0;
        for (int i = to - 1; i >= from; i--) {
            long hash = hash(values[i]);
            long missing = bloomBits(hash) & ~words[word(hash, words.length)];
            bits = 2 * bits + (Long.numberOfLeadingZeros(missing) >>> 6);
        }
        return bits;
    }

    /** One multiplication, since testing is much of a selective join's time. Only the upper bits are well mixed. */
    private static long hash(long key) {
        return (key ^ key >>> 29) * 0x9E3779B97F4A7C15L;
    }

    private static int word(long hash, int words) {
        return (int) (hash >>> PATTERN_SHIFT + PATTERN_BITS) & words - 1;
    }

    /** All of a key's bits are in one word, so that a test costs one load. */
    private static long bloomBits(long hash) {
        return PATTERNS[(int) (hash >>> PATTERN_SHIFT) & PATTERNS.length - 1];
    }
}
