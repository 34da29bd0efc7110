package dev.tideline.algebra.defined;

import dev.tideline.columns.Cancellation;
import java.math.BigInteger;

/**
 * Arithmetic on fractions of any length, in steps short enough for a cancel. They are never reduced, since that takes
 * time by the square of their length.
 *
 * @param below positive
 */
record LongFraction(BigInteger above, BigInteger below) {
    /** Two numbers of this size are multiplied in some tens of milliseconds. */
    private static final int MOST_BITS_AT_ONCE = 1 << 20;

    /** Well short of what a BigInteger can hold. Such a number takes 128 MB, and many minutes to make. */
    private static final int MOST_BITS = 1 << 30;

    LongFraction plus(LongFraction other) {
        return below.equals(other.below)
                ? new LongFraction(above.add(other.above), below)
                : new LongFraction(
                        product(above, other.below).add(product(other.above, below)), product(below, other.below));
    }

    LongFraction times(LongFraction other) {
        return new LongFraction(product(above, other.above), product(below, other.below));
    }

    LongFraction inverse() {
        return new LongFraction(above.signum() < 0 ? below.negate() : below, above.abs());
    }

    int compareTo(LongFraction other) {
        return product(above, other.below).compareTo(product(other.above, below));
    }

    /** About its logarithm to base two. */
    int magnitude() {
        return above.bitLength() - below.bitLength();
    }

    /** Karatsuba's method, down to sizes that the library does quickly. */
    private static BigInteger product(BigInteger left, BigInteger right) {
        Cancellation.check();
        if ((long) left.bitLength() + right.bitLength() > MOST_BITS) {
            throw Ratio.tooLong(MOST_BITS / 10 * 3);
        }
        int longest = Math.max(left.bitLength(), right.bitLength());
        if (longest <= MOST_BITS_AT_ONCE || Math.min(left.bitLength(), right.bitLength()) <= Long.SIZE) {
            return left.multiply(right);
        }
        if (left.bitLength() < longest) {
            return product(right, left);
        }
        int half = longest / 2;
        BigInteger leftHigh = left.shiftRight(half);
        BigInteger leftLow = left.subtract(leftHigh.shiftLeft(half));
        if (right.bitLength() <= half) {
            return product(leftHigh, right).shiftLeft(half).add(product(leftLow, right));
        }
        BigInteger rightHigh = right.shiftRight(half);
        BigInteger rightLow = right.subtract(rightHigh.shiftLeft(half));
        BigInteger high = product(leftHigh, rightHigh);
        BigInteger low = product(leftLow, rightLow);
        BigInteger middle = product(leftHigh.add(leftLow), rightHigh.add(rightLow))
                .subtract(high)
                .subtract(low);
        return high.shiftLeft(half).add(middle).shiftLeft(half).add(low);
    }
}
