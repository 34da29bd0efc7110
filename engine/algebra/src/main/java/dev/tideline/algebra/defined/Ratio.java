package dev.tideline.algebra.defined;

import dev.tideline.algebra.state.Rounding;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.columns.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** An exact fraction. Until something is divided it is just a decimal, which is quick while it fits a long. */
public final class Ratio implements Comparable<Ratio> {
    public static final Ratio ZERO = of(BigDecimal.ZERO);
    public static final Ratio ONE = of(BigDecimal.ONE);

    /** Room for the product of any few doubles. A state that has passed this is probably growing with every row. */
    static final int USUAL_DIGITS = 2000;

    /** Reducing a fraction of this size takes a good part of a second, and cannot be interrupted. */
    static final int MOST_DIGITS = 40_000;

    /** No type holds two to this power, and every type rounds its inverse to zero. */
    private static final int BITS_BEYOND_ANY_TYPE = 1200;

    private final BigDecimal numerator;
    /** Positive. */
    private final BigDecimal denominator;

    /** It has passed {@link #MOST_DIGITS}. Both parts are then integers, and only {@link LongFraction} works on them. */
    private final boolean huge;

    private Ratio(BigDecimal numerator, BigDecimal denominator, boolean huge) {
        this.numerator = numerator;
        this.denominator = denominator;
        this.huge = huge;
    }

    public static Ratio of(BigDecimal number) {
        BigDecimal trimmed = trimmed(number);
        if (exceeds(trimmed, MOST_DIGITS)) {
            throw tooLong(MOST_DIGITS);
        }
        return new Ratio(trimmed, BigDecimal.ONE, false);
    }

    private static Ratio of(LongFraction fraction) {
        return fraction.above().signum() == 0
                ? ZERO
                : new Ratio(new BigDecimal(fraction.above()), new BigDecimal(fraction.below()), true);
    }

    /** The outcome of one operation on numbers that are not huge. */
    private static Ratio outcome(BigDecimal numerator, BigDecimal denominator) {
        Ratio ratio = new Ratio(trimmed(numerator), trimmed(denominator), false);
        return exceeds(ratio.numerator, MOST_DIGITS) || exceeds(ratio.denominator, MOST_DIGITS)
                ? of(ratio.fraction())
                : ratio;
    }

    /** A double counts as the decimal that it prints as. */
    static Ratio of(Vector vector, int row, Type type) {
        return switch (vector.get(row)) {
            case Long unscaled -> of(BigDecimal.valueOf(unscaled, type.scale()));
            case BigInteger unscaled -> of(new BigDecimal(unscaled, type.scale()));
            case String packed -> of(Numerics.number(packed, type));
            case Double number when Double.isFinite(number) -> of(BigDecimal.valueOf(number));
            case Object other ->
                throw new SqlException(
                        SqlState.OVERFLOW,
                        "An aggregate made by CREATE AGGREGATE takes only finite numbers, not " + other + ".");
        };
    }

    /** Reads what {@link #toString} writes: a decimal, or two with a slash between. */
    public static Ratio parse(String text) {
        int slash = text.indexOf('/');
        return slash < 0
                ? of(new BigDecimal(text))
                : reduced(new BigDecimal(text.substring(0, slash)), new BigDecimal(text.substring(slash + 1)));
    }

    Ratio plus(Ratio other) {
        if (huge || other.huge) {
            return of(fraction().plus(other.fraction()));
        }
        if (isDecimal() && other.isDecimal()) {
            return outcome(numerator.add(other.numerator), BigDecimal.ONE);
        }
        return reduced(
                numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
                denominator.multiply(other.denominator));
    }

    Ratio negated() {
        return new Ratio(numerator.negate(), denominator, huge);
    }

    Ratio times(Ratio other) {
        if (huge || other.huge) {
            return of(fraction().times(other.fraction()));
        }
        BigDecimal product = numerator.multiply(other.numerator);
        return isDecimal() && other.isDecimal()
                ? outcome(product, BigDecimal.ONE)
                : reduced(product, denominator.multiply(other.denominator));
    }

    Ratio over(Ratio other) {
        if (other.sign() == 0) {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return huge || other.huge
                ? of(fraction().times(other.fraction().inverse()))
                : reduced(numerator.multiply(other.denominator), denominator.multiply(other.numerator));
    }

    int sign() {
        return numerator.signum();
    }

    /** The nearest double. */
    double toDouble() {
        LongFraction fraction = clamped().fraction();
        return Rounding.quotient(fraction.above(), fraction.below());
    }

    /** The nearest value of the type, boxed as its layout says. */
    Object toValue(Type type) {
        if (type.kind() == Type.Kind.DOUBLE) {
            return toDouble();
        }
        Ratio near = clamped();
        BigDecimal rounded = near.numerator.divide(near.denominator, type.scale(), RoundingMode.HALF_UP);
        BigInteger unscaled = rounded.unscaledValue();
        boolean fits = switch (type.kind()) {
            case SMALLINT -> unscaled.bitLength() < Short.SIZE;
            case INTEGER -> unscaled.bitLength() < Integer.SIZE;
            case DECIMAL -> rounded.precision() <= type.precision();
            default -> unscaled.bitLength() < Long.SIZE;
        };
        if (!fits) {
            throw new SqlException(SqlState.OVERFLOW, "The aggregate is out of range for " + type + ".");
        }
        return type.layout() == Type.Layout.WIDE ? unscaled : (Object) unscaled.longValue();
    }

    /** A number that every type rounds as it does this one, and whose parts give a short quotient. */
    private Ratio clamped() {
        int magnitude = huge ? fraction().magnitude() : 0;
        if (Math.abs(magnitude) <= BITS_BEYOND_ANY_TYPE) {
            return this;
        }
        LongFraction vast =
                new LongFraction(BigInteger.valueOf(sign()).shiftLeft(BITS_BEYOND_ANY_TYPE), BigInteger.ONE);
        return of(magnitude > 0 ? vast : vast.inverse());
    }

    long retainedBytes() {
        return 64 + (numerator.precision() > Type.MAX_LONG_PRECISION || !isDecimal() ? 192 + digits() / 2 : 0);
    }

    /** Whether either part of the fraction has more than the usual digits. */
    boolean isLong() {
        return huge || exceeds(numerator, USUAL_DIGITS) || exceeds(denominator, USUAL_DIGITS);
    }

    /** A huge number can be neither kept in a state nor sent. */
    boolean isHuge() {
        return huge;
    }

    private int digits() {
        return numerator.precision() + denominator.precision();
    }

    @Override
    public int compareTo(Ratio other) {
        return huge || other.huge
                ? fraction().compareTo(other.fraction())
                : numerator.multiply(other.denominator).compareTo(other.numerator.multiply(denominator));
    }

    @Override
    public String toString() {
        return numerator.toPlainString() + (isDecimal() ? "" : "/" + denominator.toPlainString());
    }

    private boolean isDecimal() {
        return denominator.equals(BigDecimal.ONE);
    }

    private static Ratio reduced(BigDecimal numerator, BigDecimal denominator) {
        BigInteger[] fraction = integers(numerator, denominator);
        BigInteger common = fraction[0].gcd(fraction[1]).multiply(BigInteger.valueOf(denominator.signum()));
        return outcome(new BigDecimal(fraction[0].divide(common)), new BigDecimal(fraction[1].divide(common)));
    }

    private LongFraction fraction() {
        BigInteger[] parts = integers(numerator, denominator);
        return new LongFraction(parts[0], parts[1]);
    }

    private static BigInteger[] integers(BigDecimal numerator, BigDecimal denominator) {
        int scale = Math.max(numerator.scale(), denominator.scale());
        return new BigInteger[] {
            numerator.setScale(scale).unscaledValue(),
            denominator.setScale(scale).unscaledValue()
        };
    }

    private static BigDecimal trimmed(BigDecimal number) {
        return exceeds(number, USUAL_DIGITS) ? number.stripTrailingZeros() : number;
    }

    static SqlException tooLong(int digits) {
        return new ValueTooLargeException(
                "An exact number in an aggregate has passed %d digits. A DOUBLE PRECISION state would round it."
                        .formatted(digits));
    }

    private static boolean exceeds(BigDecimal number, int digits) {
        return number.precision() > digits || Math.abs((long) number.scale()) > digits;
    }
}
