package dev.tideline.operators.expression;

/**
 * Arithmetic on arrays of longs. Each method tells whether all its results are right. No loop has a branch or an
 * instruction that exists only for single numbers, so the compiler does eight rows at a time.
 */
final class LongArithmetic {
    /** Below two to this power, the quotient of two doubles never rounds up to the next whole number. */
    private static final int EXACT_QUOTIENT_BITS = 52;

    private LongArithmetic() {}

    static boolean add(long[] first, long[] second, long[] result, int size) {
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            long left = first[i];
            long right = second[i];
            long sum = left + right;
            overflow |= (left ^ sum) & (right ^ sum);
            result[i] = sum;
        }
        return overflow >= 0;
    }

    static boolean subtract(long[] first, long[] second, long[] result, int size) {
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            long left = first[i];
            long right = second[i];
            long difference = left - right;
            overflow |= (left ^ right) & (left ^ difference);
            result[i] = difference;
        }
        return overflow >= 0;
    }

    /** Usually the factors' lengths show that nothing overflows. Only if they do not is each product checked. */
    static boolean multiply(long[] first, long[] second, long[] result, int size) {
        for (int i = 0; i < size; i++) {
            result[i] = first[i] * second[i];
        }
        return bits(first, size) + bits(second, size) < Long.SIZE - 1 || productsFit(first, second, size);
    }

    /** Rounds towards zero. Gives up if a divisor is zero or a number is very large. */
    static boolean divide(long[] first, long[] second, long[] result, int size) {
        if (bits(first, size) > EXACT_QUOTIENT_BITS || hasZero(second, size)) {
            return false;
        }
        for (int i = 0; i < size; i++) {
            result[i] = (long) ((double) first[i] / (double) second[i]);
        }
        return true;
    }

    /** Gives up when {@link #divide} does. */
    static boolean remainder(long[] first, long[] second, long[] result, int size) {
        if (!divide(first, second, result, size)) {
            return false;
        }
        subtractMultiples(first, second, result, size);
        return true;
    }

    /** Rounds down. The divisor is positive, and less than 2^52. */
    static void floorDivide(long[] values, long divisor, long[] result, int size) {
        if (bits(values, size) > EXACT_QUOTIENT_BITS) {
            for (int i = 0; i < size; i++) {
                result[i] = Math.floorDiv(values[i], divisor);
            }
            return;
        }
        for (int i = 0; i < size; i++) {
            result[i] = (long) Math.floor((double) values[i] / divisor);
        }
    }

    /** Every value is at least {@code ~m} and at most {@code m}, where {@code m} is the result. */
    static long magnitude(long[] values, int size) {
        long magnitudes = 0;
        for (int i = 0; i < size; i++) {
            magnitudes |= values[i] ^ values[i] >> 63;
        }
        return magnitudes;
    }

    static int bits(long[] values, int size) {
        return Long.SIZE - Long.numberOfLeadingZeros(magnitude(values, size));
    }

    private static boolean hasZero(long[] values, int size) {
        long signs = 0;
        for (int i = 0; i < size; i++) {
            signs |= (values[i] - 1) & ~values[i];
        }
        return signs < 0;
    }

    private static void subtractMultiples(long[] first, long[] second, long[] quotients, int size) {
        for (int i = 0; i < size; i++) {
            quotients[i] = first[i] - quotients[i] * second[i];
        }
    }

    private static boolean productsFit(long[] first, long[] second, int size) {
        long overflow = 0;
        for (int i = 0; i < size; i++) {
            overflow |= Math.multiplyHigh(first[i], second[i]) ^ first[i] * second[i] >> 63;
        }
        return overflow == 0;
    }
}
