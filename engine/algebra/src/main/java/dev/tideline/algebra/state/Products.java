package dev.tideline.algebra.state;

import java.util.Arrays;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.algebra.fold.Sums;
/** Exact sums of products of doubles. Those of one group and of like size are first added up in 128 bits, which spares {@link Bands} most rows. */
final class Products {
    private static final int PIECE_BITS = 62;
    private static final int MOST_SLOTS = 1 << 14;
    private static final int SLOTS_FOR_A_GROUP = 16;
    private static final int WORDS = 3;

    /** A scale stands for four exponents. So a factor has 56 bits, and thousands of products fit two pieces. */
    private static final int SCALE_SHIFT = 2;

    /** A sum goes to the bands once its high word is this far from zero. */
    private static final long FULL = 1L << 59;

    /** Each of some doubles as an integer and a scale. The integer is zero for a NULL, a NaN or an infinity. */
    static final class Factors {
        private final long[] integers;
        private final long[] scales;

        Factors(DoubleVector doubles, int count, Scratchpad scratchpad) {
            integers = scratchpad.longs(count);
            scales = scratchpad.longs(count);
            double[] values = doubles.values();
            for (int row = 0; row < count; row++) {
                long bits = Double.doubleToRawLongBits(values[row]);
                long stored = (bits >>> 52) & 0x7ff;
                long isNormal = -stored >>> 63;
                long exponent = stored + 1 - isNormal;
                long ifFinite = (stored - 0x7ff) >> 63;
                long size = (((bits & ((1L << 52) - 1)) | (isNormal << 52)) & ifFinite) << (exponent & ((1 << SCALE_SHIFT) - 1));
                integers[row] = (size ^ (bits >> 63)) - (bits >> 63);
                scales[row] = exponent >>> SCALE_SHIFT;
            }
            boolean[] nulls = doubles.nulls();
            for (int row = 0; nulls != null && row < count; row++) {
                integers[row] = nulls[row] ? 0 : integers[row];
            }
        }
    }

    private final Bands sums = new Bands();

    /** For each slot: a tag of its group and its scale, or zero; and the low and the high word of a sum. */
    private long[] slots = {};

    /** Where the slots with a tag start. */
    private int[] used = {};

    private int usedCount;
    private int groupCount;
    private long rows;

    void ensureGroups(int groups) {
        groupCount = Math.max(groupCount, groups);
    }

    void add(int[] groups, int count, Factors first, Factors second) {
        makeRoom(count);
        long[] table = slots;
        int mask = used.length - 1;
        long[] lefts = first.integers;
        long[] rights = second.integers;
        long[] leftScales = first.scales;
        long[] rightScales = second.scales;
        for (int row = 0; row < count; row++) {
            long left = lefts[row];
            long right = rights[row];
            int scale = (int) (leftScales[row] + rightScales[row]);
            long tag = ~((long) groups[row] << 32 | scale);
            int at = WORDS * ((groups[row] * SLOTS_FOR_A_GROUP + scale) & mask);
            if (table[at] != tag || Long.compareUnsigned(table[at + 2] + FULL, 2 * FULL) > 0) {
                if (left == 0 || right == 0) {
                    continue;
                }
                claim(at, tag);
            }
            long low = left * right;
            long before = table[at + 1];
            long sum = before + low;
            table[at + 1] = sum;
            table[at + 2] += Math.multiplyHigh(left, right) + (((before & low) | ((before | low) & ~sum)) >>> 63);
        }
    }

    /** The sums, with all that has been added so far. */
    Bands settled() {
        if (usedCount > 0) {
            while (usedCount > 0) {
                empty(used[--usedCount]);
            }
            sums.flush();
        }
        return sums;
    }

    long retainedBytes() {
        return sums.retainedBytes() + (long) Long.BYTES * slots.length + (long) Integer.BYTES * used.length;
    }

    private void makeRoom(int moreRows) {
        rows += moreRows;
        int wanted = Math.clamp(Math.min(rows / 4, (long) groupCount * SLOTS_FOR_A_GROUP), 1, MOST_SLOTS);
        if (wanted > used.length) {
            settled();
            used = new int[Integer.highestOneBit(2 * wanted - 1)];
            slots = new long[WORDS * used.length];
        }
    }

    private void claim(int at, long tag) {
        if (slots[at] == 0) {
            used[usedCount++] = at;
        } else {
            empty(at);
        }
        slots[at] = tag;
    }

    private void empty(int at) {
        long low = slots[at + 1];
        long high = slots[at + 2];
        int group = (int) (~slots[at] >>> 32);
        int exponent = ((int) ~slots[at] << SCALE_SHIFT) - 2 * Sums.EXPONENT_BIAS;
        sums.add(group, low & ((1L << PIECE_BITS) - 1), exponent);
        sums.add(group, (high << (64 - PIECE_BITS)) | (low >>> PIECE_BITS), exponent + PIECE_BITS);
        Arrays.fill(slots, at, at + WORDS, 0);
    }
}
