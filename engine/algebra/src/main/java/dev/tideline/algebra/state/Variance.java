package dev.tideline.algebra.state;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.WideVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Variance or standard deviation, from the count, the sum and the sum of squares. That formula is
 * notorious in floating point, but here all three are exact, so nothing cancels.
 */
public final class Variance implements Accumulator {
    private static final int PIECE_BITS = 62;
    private static final long PIECE_MASK = (1L << PIECE_BITS) - 1;

    private final Total values;
    private final Type argument;
    private final Type result;
    private final boolean sample;
    private final boolean root;
    // Squares of longs have a fixed width. Those of doubles and wide decimals go to bands, in pieces.
    private final Words longSquares = new Words(Sums.SQUARES);
    private final Products otherSquares;

    public Variance(Total average, Type argument, Type result, boolean sample, boolean root) {
        this.values = average;
        this.otherSquares = new Products(1, average instanceof DoubleSum sum ? List.of(sum) : List.of());
        this.argument = argument;
        this.result = result;
        this.sample = sample;
        this.root = root;
    }

    @Override
    public void ensureGroups(int groups) {
        values.ensureGroups(groups);
        otherSquares.ensureGroups(groups);
        if (ofLongs()) {
            longSquares.ensureGroups(groups);
        }
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        Vector vector = arguments.getFirst();
        if (vector instanceof DoubleVector doubles) {
            otherSquares.add(groups, count, doubles, doubles);
            return;
        }
        values.add(groups, count, arguments);
        if (vector instanceof LongVector) {
            longSquares.add(groups, count, arguments);
            return;
        }
        for (int row = 0; row < count; row++) {
            if (!vector.isNull(row)) {
                addSquare(groups[row], ((WideVector) vector).get(row));
            }
        }
        otherSquares.bands(0).flush();
    }

    private void addSquare(int group, BigInteger value) {
        BigInteger square = value.multiply(value);
        for (int bit = 0; bit < square.bitLength(); bit += PIECE_BITS) {
            otherSquares.bands(0).add(group, square.shiftRight(bit).longValue() & PIECE_MASK, bit);
        }
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        int squareColumns = ofLongs() ? longSquares.width() : 1;
        values.merge(groups, count, states.subList(squareColumns, states.size()));
        if (ofLongs()) {
            longSquares.merge(groups, count, states);
        } else {
            otherSquares.bands(0).merge(groups, count, states.getFirst());
        }
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        // Exporting the squares first settles the total.
        List<Vector> columns =
                new ArrayList<>(ofLongs() ? longSquares.export(groups, count) : otherSquares.export(groups, count));
        columns.addAll(values.export(groups, count));
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        otherSquares.settleTotals(groups, count);
        VectorBuilder results = new VectorBuilder(result);
        for (int i = 0; i < count; i++) {
            results.add(result(groups[i]));
        }
        return results.build();
    }

    private Object result(int group) {
        long rows = values.rows(group);
        long freedom = sample ? rows - 1 : rows;
        if (freedom <= 0) {
            return null;
        }
        if (values.nonFinite(group) != 0) {
            return Double.NaN;
        }
        Dyadic sum = values.exact(group);
        Dyadic squares = ofLongs() ? new Dyadic(Total.integer(longSquares, group, 2), 0) : otherSquares.exact(group, 0);
        Dyadic spread = squares.times(rows).plus(sum.times(sum).times(-1));
        BigInteger divisor = BigInteger.TEN
                .pow(2 * argument.scale())
                .multiply(BigInteger.valueOf(rows))
                .multiply(BigInteger.valueOf(freedom));
        if (result.equals(Type.DOUBLE)) {
            return root ? Rounding.rootOfQuotient(spread, divisor) : Rounding.quotient(spread, divisor);
        }
        BigDecimal dividend = new BigDecimal(spread.integer().shiftLeft(spread.exponent()));
        return Numerics.pack(Rounding.toNumeric(dividend, new BigDecimal(divisor), root, result));
    }

    @Override
    public long retainedBytes() {
        return values.retainedBytes() + longSquares.retainedBytes() + otherSquares.retainedBytes();
    }

    private boolean ofLongs() {
        return argument.layout() == Type.Layout.LONG;
    }
}
