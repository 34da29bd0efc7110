package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/**
 * SUM or AVG of doubles, exact until it is rounded once. Values of everyday size go to a fixed-point
 * window, and the few that escape it go to {@link Bands}.
 */
public final class DoubleSum extends Total {
    private static final double UNIT = Math.scalb(1.0, Sums.WINDOW_UNIT_EXPONENT);

    /** A total of 85 bits that is shifted by no more fits the window's two words. */
    private static final int MOST_SHIFT = 42;

    private final Bands escaped = new Bands();
    private final boolean average;
    private final boolean real;

    /** @param real whether the result is a REAL */
    public DoubleSum(Fold fold, boolean average, boolean real) {
        super(fold, 2);
        this.real = real;
        this.average = average;
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        DoubleVector vector = (DoubleVector) arguments.getFirst();
        if (!average && hasNegativeZero(vector.values(), count)) {
            vector = withNegativeZerosEscaped(groups, count, vector);
        }
        if (!words.add(groups, count, List.of(vector))) {
            return;
        }
        for (int row = 0; row < count; row++) {
            double value = vector.values()[row];
            if (escapes(value) && !vector.isNull(row)) {
                escaped.add(groups[row], value);
            }
        }
        escaped.flush();
    }

    /**
     * For an average: adds so many rows to each group, whose total is {@code (upper * 2^32 + lower) * 2^exponent}. The lower is not
     * negative, and both are below 2^52. Their arrays are overwritten.
     */
    void addMultiples(int[] groups, long[] rows, long[] lower, long[] upper, int exponent) {
        int shift = exponent - Sums.WINDOW_UNIT_EXPONENT;
        long[] tallies = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            tallies[i] = Long.signum(rows[i]);
            if (shift >= 0 && shift <= MOST_SHIFT) {
                long low = (upper[i] << Integer.SIZE) + lower[i];
                long high = (upper[i] + (lower[i] >> Integer.SIZE)) >> Integer.SIZE;
                lower[i] = low << shift;
                upper[i] = high << shift | low >>> 1 >>> ~shift;
            } else if (rows[i] > 0) {
                escaped.add(groups[i], lower[i], exponent);
                escaped.add(groups[i], upper[i], exponent + Integer.SIZE);
                lower[i] = 0;
                upper[i] = 0;
            }
        }
        flush();
        words.merge(
                groups,
                rows.length,
                Stream.of(lower, upper, tallies, rows)
                        .<Vector>map(word -> new LongVector(word, null, rows.length))
                        .toList());
    }

    /** For a row that {@link #addMultiples} will count, though not as part of its total. It counts from the next {@link #flush}. */
    void addUncounted(int group, double value) {
        escaped.add(group, value);
    }

    void flush() {
        escaped.flush();
    }

    private static boolean hasNegativeZero(double[] values, int count) {
        // Of all words, only the sign alone loses its sign when one is taken off. This has no branch, so it runs in
        // vectors.
        long signs = 0;
        for (int row = 0; row < count; row++) {
            long bits = Double.doubleToRawLongBits(values[row]);
            signs |= bits & ~(bits - 1);
        }
        return signs < 0;
    }

    /** A sum is -0 just when all its terms are. They are kept out of the window, so such a group has bands and no tally. */
    private DoubleVector withNegativeZerosEscaped(int[] groups, int count, DoubleVector vector) {
        boolean[] skipped = new boolean[count];
        for (int row = 0; row < count; row++) {
            skipped[row] = vector.isNull(row);
            if (!skipped[row] && Double.compare(vector.values()[row], -0.0) == 0) {
                escaped.add(groups[row], 0, 0);
                skipped[row] = true;
            }
        }
        escaped.flush();
        return new DoubleVector(vector.values(), skipped, count);
    }

    @Override
    boolean[] emptyGroups(int[] groups, int count) {
        boolean[] empty = super.emptyGroups(groups, count);
        for (int i = 0; empty != null && i < count; i++) {
            empty[i] &= escaped.isEmpty(groups[i]);
        }
        return empty;
    }

    private static boolean escapes(double value) {
        return value != 0 && (Bands.exponent(value) - Sums.WINDOW_UNIT_EXPONENT) >>> 6 != 0;
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        super.merge(groups, count, states);
        escaped.merge(groups, count, states.getLast());
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        List<Vector> columns = super.export(groups, count);
        columns.add(escaped.export(groups, count));
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        double[] results = new double[count];
        for (int i = 0; i < count; i++) {
            if (tally(groups[i]) != 0) {
                results[i] = real ? realResult(groups[i]) : result(groups[i]);
            } else if (!escaped.isEmpty(groups[i])) {
                results[i] = -0.0;
            }
        }
        return new DoubleVector(results, emptyGroups(groups, count), count);
    }

    @Override
    public long[] weights(int[] groups, int count) {
        return average ? rows(groups, count) : new long[count];
    }

    private double realResult(int group) {
        return nonFinite(group) != 0 ? nonFinite(group) : Rounding.toReal(result(group), () -> exact(group));
    }

    private double result(int group) {
        long divisor = average ? rows(group) : 1;
        if (tally(group) == PLAIN && escaped.isEmpty(group) && divisor <= Integer.MAX_VALUE) {
            return Rounding.quotient(words.get(group, 1), words.get(group, 0), (int) divisor) * UNIT;
        }
        double nonFinite = nonFinite(group);
        return nonFinite != 0 ? nonFinite : Rounding.quotient(exact(group), BigInteger.valueOf(divisor));
    }

    @Override
    Dyadic exact(int group) {
        return new Dyadic(super.exact(group).integer(), Sums.WINDOW_UNIT_EXPONENT).plus(escaped.exact(group));
    }

    @Override
    double nonFinite(int group) {
        return escaped.nonFinite(group);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + escaped.retainedBytes();
    }
}
