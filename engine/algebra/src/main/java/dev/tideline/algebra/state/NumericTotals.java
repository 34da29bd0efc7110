package dev.tideline.algebra.state;

import dev.tideline.columns.FixedPoints;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** SUM, AVG and the variances of NUMERICs, from their count and the exact totals of them and of their squares. */
public final class NumericTotals implements Accumulator {
    /** Gives the result of a group that has rows, or null. */
    private interface Finalizer {
        BigDecimal apply(long rows, BigDecimal sum, BigDecimal squares);
    }

    private static final Finalizer SUM = (_, sum, _) -> sum;

    private final Count counts = new Count();
    private final Bands sums = new Bands();
    private final Bands squares = new Bands();
    private final boolean needsSquares;
    private final Finalizer finalizer;

    private NumericTotals(boolean needsSquares, Finalizer finalizer) {
        this.needsSquares = needsSquares;
        this.finalizer = finalizer;
    }

    public static NumericTotals sum() {
        return new NumericTotals(false, SUM);
    }

    public static NumericTotals average(Type result) {
        return new NumericTotals(
                false, (rows, sum, _) -> Numerics.quotientOfNumeric(sum, BigDecimal.valueOf(rows), result.scale()));
    }

    public static NumericTotals variance(Type result, boolean sample, boolean root) {
        return new NumericTotals(true, (rows, sum, squares) -> {
            BigDecimal count = BigDecimal.valueOf(rows);
            BigDecimal divisor = count.multiply(BigDecimal.valueOf(sample ? rows - 1 : rows));
            BigDecimal spread = squares.multiply(count).subtract(sum.multiply(sum));
            return divisor.signum() == 0 ? null : Rounding.toNumeric(spread, divisor, root, result);
        });
    }

    @Override
    public void ensureGroups(int groups) {
        counts.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        counts.add(groups, count, arguments);
        if (!needsSquares && FixedPoints.of(arguments.getFirst(), Type.numeric(0)) instanceof FixedPoints numbers) {
            sums.add(groups, numbers);
            return;
        }
        for (int row = 0; row < count; row++) {
            if (arguments.getFirst().get(row) instanceof String packed) {
                BigDecimal value = Numerics.unpack(packed);
                sums.add(groups[row], value);
                if (needsSquares) {
                    squares.add(groups[row], value.multiply(value));
                }
            }
        }
        sums.flush();
        squares.flush();
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        counts.merge(groups, count, states.subList(0, 1));
        sums.merge(groups, count, states.get(1));
        squares.merge(groups, count, states.get(2));
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        List<Vector> columns = new ArrayList<>(counts.export(groups, count));
        columns.add(sums.export(groups, count));
        columns.add(squares.export(groups, count));
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        if (finalizer == SUM && sums.decimals(groups, count) instanceof FixedPoints totals) {
            return totals.toNumerics(counts.words.where(groups, count, 0, 0));
        }
        VectorBuilder results = new VectorBuilder(Type.Layout.TEXT);
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            long rows = counts.words.get(group, 0);
            BigDecimal result = rows == 0 ? null : finalizer.apply(rows, sums.decimal(group), squares.decimal(group));
            results.add(result == null ? null : Numerics.pack(result));
        }
        return results.build();
    }

    @Override
    public long retainedBytes() {
        return counts.retainedBytes() + sums.retainedBytes() + squares.retainedBytes();
    }
}
