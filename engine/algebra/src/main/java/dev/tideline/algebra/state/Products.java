package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;

/** Exact sums of products of doubles. */
final class Products {
    private static final int PIECE_BITS = 62;
    private static final int MOST_SLOTS = 2048;
    private static final int SLOTS_FOR_A_GROUP = 37;
    private static final int SAMPLED_ROWS = 32;
    private static final int NOT_FINITE = 0x7ff;

    /** A product has 106 bits, so the sum of this many fits two pieces. */
    private static final int ROWS_AT_A_TIME = 1 << 16;

    private Products() {}

    /** Skips NaNs and infinities. The second vector is NULL just where the first is. */
    static void addTo(Bands sums, int[] groups, int count, DoubleVector first, DoubleVector second) {
        if (areSmallIntegers(first.values(), count) && areSmallIntegers(second.values(), count)) {
            addIntegers(sums, groups, count, first, second);
        } else if (areScattered(groups, count)) {
            addOneByOne(sums, groups, count, first, second);
        } else {
            addByExponent(sums, groups, count, first, second);
        }
    }

    private static boolean areSmallIntegers(double[] values, int count) {
        for (int row = 0; row < count; row++) {
            if (values[row] != (int) values[row]) {
                return false;
            }
        }
        return true;
    }

    /** Whether the groups are so many that few rows would share a slot. Either answer is safe. */
    private static boolean areScattered(int[] groups, int count) {
        int far = 0;
        for (int row = 1; row < Math.min(count, SAMPLED_ROWS); row++) {
            far += Math.abs(groups[row] - groups[row - 1]) > MOST_SLOTS / SLOTS_FOR_A_GROUP ? 1 : 0;
        }
        return far > SAMPLED_ROWS / 2;
    }

    private static void addIntegers(Bands sums, int[] groups, int count, DoubleVector first, DoubleVector second) {
        double[] left = first.values();
        double[] right = second.values();
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] products = scratchpad.longs(count);
            for (int row = 0; row < count; row++) {
                products[row] = ((long) left[row]) * ((long) right[row]);
            }
            sums.add(
                    groups,
                    new LongVector(products, first.nulls(), count),
                    LongVector.repeated(0, count).values());
        }
    }

    private static void addOneByOne(Bands sums, int[] groups, int count, DoubleVector first, DoubleVector second) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] lower = scratchpad.longs(count);
            long[] upper = scratchpad.longs(count);
            long[] exponents = scratchpad.longs(count);
            multiply(first.values(), second.values(), count, lower, upper, exponents);
            sums.add(groups, new LongVector(lower, first.nulls(), count), exponents);
            for (int row = 0; row < count; row++) {
                exponents[row] += PIECE_BITS;
            }
            sums.add(groups, new LongVector(upper, first.nulls(), count), exponents);
        }
    }

    /** Gives each product in two pieces, with the exponent of the lower. One that is not finite becomes zero. */
    private static void multiply(
            double[] first, double[] second, int count, long[] lower, long[] upper, long[] exponents) {
        for (int row = 0; row < count; row++) {
            long firstBits = Double.doubleToRawLongBits(first[row]);
            long secondBits = Double.doubleToRawLongBits(second[row]);
            int firstExponent = (int) (firstBits >>> 52) & NOT_FINITE;
            int secondExponent = (int) (secondBits >>> 52) & NOT_FINITE;
            long left = firstExponent == NOT_FINITE || secondExponent == NOT_FINITE
                    ? 0
                    : significand(firstBits, firstExponent);
            long right = significand(secondBits, secondExponent);
            lower[row] = lowerPiece(left * right);
            upper[row] = upperPiece(Math.multiplyHigh(left, right), left * right);
            exponents[row] = left == 0 || right == 0
                    ? 0
                    : Math.max(firstExponent, 1L) + Math.max(secondExponent, 1L) - 2 * Sums.EXPONENT_BIAS;
        }
    }

    private static long lowerPiece(long low) {
        return low & ((1L << PIECE_BITS) - 1);
    }

    private static long upperPiece(long high, long low) {
        return (high << (64 - PIECE_BITS)) | (low >>> PIECE_BITS);
    }

    /** Those of one group and exponent are added up first, which spares {@link Bands} most rows. */
    private static void addByExponent(Bands sums, int[] groups, int count, DoubleVector first, DoubleVector second) {
        int mask = Math.min(MOST_SLOTS, Integer.highestOneBit(count | 1)) - 1;
        // For each slot: a group and an exponent, or zero; and the low and the high word of a sum.
        long[] slots = new long[3 * (mask + 1)];
        for (int from = 0; from < count; from += ROWS_AT_A_TIME) {
            for (int row = from, to = Math.min(count, from + ROWS_AT_A_TIME); row < to; row++) {
                if (!first.isNull(row)) {
                    add(
                            sums,
                            slots,
                            mask,
                            groups[row],
                            Double.doubleToRawLongBits(first.values()[row]),
                            Double.doubleToRawLongBits(second.values()[row]));
                }
            }
            for (int at = 0; at < slots.length; at += 3) {
                empty(sums, slots, at);
            }
        }
        sums.flush();
    }

    private static void add(Bands sums, long[] slots, int mask, int group, long first, long second) {
        int firstExponent = (int) (first >>> 52) & NOT_FINITE;
        int secondExponent = (int) (second >>> 52) & NOT_FINITE;
        if (firstExponent == NOT_FINITE || secondExponent == NOT_FINITE) {
            return;
        }
        int exponent = Math.max(firstExponent, 1) + Math.max(secondExponent, 1);
        long tag = (long) group << 32 | exponent;
        int at = 3 * ((group * SLOTS_FOR_A_GROUP + exponent) & mask);
        if (slots[at] != tag) {
            empty(sums, slots, at);
            slots[at] = tag;
        }
        long left = significand(first, firstExponent);
        long right = significand(second, secondExponent);
        long low = left * right;
        long before = slots[at + 1];
        long sum = before + low;
        slots[at + 1] = sum;
        slots[at + 2] += Math.multiplyHigh(left, right) + (((before & low) | ((before | low) & ~sum)) >>> 63);
    }

    private static long significand(long bits, int exponent) {
        long size = (bits & ((1L << 52) - 1)) | ((long) Math.min(exponent, 1) << 52);
        return (size ^ (bits >> 63)) - (bits >> 63);
    }

    private static void empty(Bands sums, long[] slots, int at) {
        long low = slots[at + 1];
        long high = slots[at + 2];
        if ((low | high) != 0) {
            int group = (int) (slots[at] >>> 32);
            int exponent = (int) slots[at] - 2 * Sums.EXPONENT_BIAS;
            sums.add(group, lowerPiece(low), exponent);
            sums.add(group, upperPiece(high, low), exponent + PIECE_BITS);
            slots[at + 1] = 0;
            slots[at + 2] = 0;
        }
    }
}
