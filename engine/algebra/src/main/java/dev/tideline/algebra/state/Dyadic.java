package dev.tideline.algebra.state;

import java.math.BigInteger;

/** An integer times a power of two, exactly. Slow: only for variances and unusual totals. */
record Dyadic(BigInteger integer, int exponent) {
    static final Dyadic ZERO = new Dyadic(BigInteger.ZERO, 0);

    Dyadic plus(Dyadic other) {
        if (integer.signum() == 0 || other.integer.signum() == 0) {
            return integer.signum() == 0 ? other : this;
        }
        int least = Math.min(exponent, other.exponent);
        return new Dyadic(
                integer.shiftLeft(exponent - least).add(other.integer.shiftLeft(other.exponent - least)), least);
    }

    Dyadic times(Dyadic other) {
        return new Dyadic(integer.multiply(other.integer), exponent + other.exponent);
    }

    Dyadic times(long factor) {
        return new Dyadic(integer.multiply(BigInteger.valueOf(factor)), exponent);
    }
}
