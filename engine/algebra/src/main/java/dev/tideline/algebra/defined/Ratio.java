package dev.tideline.algebra.defined;

import dev.tideline.algebra.state.Rounding;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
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
    private static final int MOST_DIGITS = 40_000;

    private final BigDecimal numerator;
    /** Positive. */
    private final BigDecimal denominator;

    private Ratio(BigDecimal numerator, BigDecimal denominator) {
        this.numerator = numerator;
        this.denominator = denominator;
    }

    public static Ratio of(BigDecimal number) {
        return new Ratio(bounded(number), BigDecimal.ONE);
    }

    /** A double counts as the decimal that it prints as. */
    static Ratio of(Vector vector, int row, Type type) {
        return switch (vector.get(row)) {
            case Long unscaled -> of(BigDecimal.valueOf(unscaled, type.scale()));
            case BigInteger unscaled -> of(new BigDecimal(unscaled, type.scale()));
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
        if (isDecimal() && other.isDecimal()) {
            return of(numerator.add(other.numerator));
        }
        return reduced(
                numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
                denominator.multiply(other.denominator));
    }

    Ratio negated() {
        return new Ratio(numerator.negate(), denominator);
    }

    Ratio times(Ratio other) {
        BigDecimal product = numerator.multiply(other.numerator);
        return isDecimal() && other.isDecimal()
                ? of(product)
                : reduced(product, denominator.multiply(other.denominator));
    }

    Ratio over(Ratio other) {
        if (other.sign() == 0) {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return reduced(numerator.multiply(other.denominator), denominator.multiply(other.numerator));
    }

    int sign() {
        return numerator.signum();
    }

    /** The nearest double. */
    double toDouble() {
        BigInteger[] fraction = integers(numerator, denominator);
        return Rounding.quotient(fraction[0], fraction[1]);
    }

    /** The nearest value of the type, boxed as its layout says. */
    Object toValue(Type type) {
        if (type.kind() == Type.Kind.DOUBLE) {
            return toDouble();
        }
        BigDecimal rounded = numerator.divide(denominator, type.scale(), RoundingMode.HALF_UP);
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

    long retainedBytes() {
        return 64 + (numerator.precision() > Type.MAX_LONG_PRECISION || !isDecimal() ? 192 + digits() / 2 : 0);
    }

    /** Whether either part of the fraction has more than the usual digits. */
    boolean isLong() {
        return exceeds(numerator, USUAL_DIGITS) || exceeds(denominator, USUAL_DIGITS);
    }

    private int digits() {
        return numerator.precision() + denominator.precision();
    }

    @Override
    public int compareTo(Ratio other) {
        return numerator.multiply(other.denominator).compareTo(other.numerator.multiply(denominator));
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
        return new Ratio(
                bounded(new BigDecimal(fraction[0].divide(common))),
                bounded(new BigDecimal(fraction[1].divide(common))));
    }

    private static BigInteger[] integers(BigDecimal numerator, BigDecimal denominator) {
        int scale = Math.max(numerator.scale(), denominator.scale());
        return new BigInteger[] {
            numerator.setScale(scale).unscaledValue(),
            denominator.setScale(scale).unscaledValue()
        };
    }

    private static BigDecimal bounded(BigDecimal number) {
        if (!exceeds(number, USUAL_DIGITS)) {
            return number;
        }
        BigDecimal stripped = number.stripTrailingZeros();
        if (exceeds(stripped, MOST_DIGITS)) {
            throw tooLong(MOST_DIGITS);
        }
        return stripped;
    }

    static SqlException tooLong(int digits) {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "An exact number in an aggregate has passed %d digits. A DOUBLE PRECISION state would round it."
                        .formatted(digits));
    }

    private static boolean exceeds(BigDecimal number, int digits) {
        return number.precision() > digits || Math.abs((long) number.scale()) > digits;
    }
}
