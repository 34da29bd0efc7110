package dev.tideline.columns.chunk;

import dev.tideline.columns.LittleEndian;

/**
 * The inner loops over unsigned numbers of one width, packed end to end from byte {@code at}, lowest
 * bit first. They load whole words, so an array needs slack after its last number.
 */
final class BitPacking {
    private BitPacking() {}

    /** The bits for numbers up to an unsigned maximum, raised where a word-sized load would not hold a group. */
    static int width(long maximum) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(maximum);
        return bits == 31 ? 32 : bits > 57 ? 64 : bits;
    }

    /** Packs each value's distance from the base. */
    static void pack(long[] values, int from, int count, long base, int width, byte[] bytes, int at) {
        long word = 0;
        int used = 0;
        for (int i = from; i < from + count; i++) {
            long distance = values[i] - base;
            word |= distance << used;
            used += width;
            if (used >= Long.SIZE) {
                LittleEndian.putLong(bytes, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = used == 0 ? 0 : distance >>> width - used;
            }
        }
        LittleEndian.putLong(bytes, at, word);
    }

    static long get(byte[] bytes, int at, int width, int index) {
        return window(bytes, at * Byte.SIZE + index * width) & mask(width);
    }

    /** Writes the base plus each of the first numbers to {@code out[from]} up to {@code out[to]}. */
    static void unpack(byte[] bytes, int at, int width, long base, long[] out, int from, int to) {
        long mask = mask(width);
        int bit = at * Byte.SIZE;
        for (int i = from; i < to; i++, bit += width) {
            out[i] = base + (window(bytes, bit) & mask);
        }
    }

    /** Like {@link #unpack}, but {@code out[i]} comes from row {@code rows[i]}, where the first number is {@code firstRow}. */
    static void gather(
            byte[] bytes, int at, int width, long base, int firstRow, int[] rows, long[] out, int from, int to) {
        long mask = mask(width);
        int origin = at * Byte.SIZE - firstRow * width;
        for (int i = from; i < to; i++) {
            out[i] = base + (window(bytes, origin + rows[i] * width) & mask);
        }
    }

    /** How many numbers one load yields: a power of two, so that their verdicts fill words exactly. */
    static int groupSize(int width) {
        return Integer.highestOneBit(Long.SIZE / width);
    }

    /**
     * Flips the verdict of each number that exceeds just one of two limits, for {@code words} times 64 numbers.
     *
     * <p>A whole group is compared at once, without unpacking: a number exceeds a limit if adding the limit's
     * complement carries out of its top bit. The lower bits are added apart, so no carry reaches a neighbour.
     */
    static void flipBetween(byte[] bytes, int at, int width, long first, long second, long[] verdicts, int words) {
        int group = groupSize(width);
        long ones = 0;
        for (int i = 0; i < group; i++) {
            ones |= 1L << i * width;
        }
        long tops = ones << width - 1;
        long lows = tops - ones;
        long firsts = (~first & mask(width)) * ones;
        long seconds = (~second & mask(width)) * ones;
        int bit = at * Byte.SIZE;
        for (int index = 0; index < words; index++) {
            long flips = 0;
            for (int row = 0; row < Long.SIZE; row += group, bit += group * width) {
                long numbers = window(bytes, bit);
                flips |= Long.compress(carries(numbers, firsts, lows) ^ carries(numbers, seconds, lows), tops) << row;
            }
            verdicts[index] ^= flips;
        }
    }

    private static long carries(long left, long right, long lows) {
        long intoTop = (left & lows) + (right & lows);
        return left & right | (left | right) & intoTop;
    }

    private static long window(byte[] bytes, int bit) {
        return LittleEndian.getLong(bytes, bit >>> 3) >>> (bit & 7);
    }

    private static long mask(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
