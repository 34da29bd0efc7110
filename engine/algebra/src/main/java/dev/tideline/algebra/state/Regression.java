package dev.tideline.algebra.state;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statistics of pairs of doubles, y and then x. As for a {@link Variance}, all sums are exact, and the result is rounded once. */
public final class Regression implements Accumulator {
    public enum Statistic {
        COVAR_POP(1),
        COVAR_SAMP(1),
        REGR_SXY(1),
        REGR_SLOPE(2),
        REGR_INTERCEPT(2),
        CORR(3),
        REGR_R2(3);

        /** How many it needs of the sums of xy, xx and yy. */
        public final int products;

        Statistic(int products) {
            this.products = products;
        }
    }

    private final Statistic statistic;
    private final Total ys;
    private final Total xs;
    private final Products products;

    /** Takes two averages of doubles. */
    public Regression(Statistic statistic, DoubleSum ys, DoubleSum xs) {
        this.statistic = statistic;
        this.ys = ys;
        this.xs = xs;
        this.products = new Products(statistic.products, List.of(xs, ys));
    }

    @Override
    public void ensureGroups(int groups) {
        ys.ensureGroups(groups);
        xs.ensureGroups(groups);
        products.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        DoubleVector y = (DoubleVector) arguments.getFirst();
        DoubleVector x = (DoubleVector) arguments.getLast();
        if (y.nulls() != null || x.nulls() != null) {
            boolean[] skipped = new boolean[count];
            for (int row = 0; row < count; row++) {
                skipped[row] = y.isNull(row) || x.isNull(row);
            }
            y = new DoubleVector(y.values(), skipped, count);
            x = new DoubleVector(x.values(), skipped, count);
        }

        products.add(groups, count, x, y);
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        int width = (states.size() - statistic.products) / 2;
        ys.merge(groups, count, states.subList(0, width));
        xs.merge(groups, count, states.subList(width, 2 * width));
        for (int which = 0; which < statistic.products; which++) {
            products.bands(which).merge(groups, count, states.get(2 * width + which));
        }
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        products.settleTotals(groups, count);
        List<Vector> columns = new ArrayList<>(ys.export(groups, count));
        columns.addAll(xs.export(groups, count));
        columns.addAll(products.export(groups, count));
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        products.settleTotals(groups, count);
        VectorBuilder results = new VectorBuilder(Type.DOUBLE);
        for (int i = 0; i < count; i++) {
            results.add(result(groups[i]));
        }
        return results.build();
    }

    @Override
    public long retainedBytes() {
        return ys.retainedBytes() + xs.retainedBytes() + products.retainedBytes();
    }

    private @Nullable Double result(int group) {
        long rows = xs.rows(group);
        if (rows < (statistic == Statistic.COVAR_SAMP ? 2 : 1)) {
            return null;
        }
        Dyadic xx = statistic.products > 1 ? spread(group, 1, xs, xs) : Dyadic.ZERO;
        Dyadic yy = statistic.products > 2 ? spread(group, 2, ys, ys) : Dyadic.ZERO;
        boolean xIsConstant = statistic.products > 1
                && xs.nonFinite(group) == 0
                && xx.integer().signum() == 0;
        boolean yIsConstant = statistic.products > 2
                && ys.nonFinite(group) == 0
                && yy.integer().signum() == 0;
        if (xIsConstant || yIsConstant) {
            return !xIsConstant && statistic == Statistic.REGR_R2 ? 1.0 : null;
        }
        return xs.nonFinite(group) != 0 || ys.nonFinite(group) != 0 ? Double.NaN : finiteResult(group, rows, xx, yy);
    }

    private double finiteResult(int group, long rows, Dyadic xx, Dyadic yy) {
        BigInteger count = BigInteger.valueOf(rows);
        Dyadic xy = spread(group, 0, xs, ys);
        return switch (statistic) {
            case REGR_SXY -> Rounding.quotient(xy, count);
            case COVAR_POP -> Rounding.quotient(xy, count.pow(2));
            case COVAR_SAMP -> Rounding.quotient(xy, count.pow(2).subtract(count));
            case REGR_SLOPE -> quotient(xy, xx, false);
            case REGR_INTERCEPT ->
                quotient(
                        ys.exact(group).times(xx).plus(xs.exact(group).times(xy).times(-1)), xx.times(rows), false);
            case REGR_R2, CORR -> {
                boolean root = statistic == Statistic.CORR;
                yield (root ? xy.integer().signum() : 1) * quotient(xy.times(xy), xx.times(yy), root);
            }
        };
    }

    /** The number of rows times the sum of the products of their distances from the means. */
    private Dyadic spread(int group, int which, Total first, Total second) {
        return products.exact(group, which)
                .times(xs.rows(group))
                .plus(first.exact(group).times(second.exact(group)).times(-1));
    }

    private static double quotient(Dyadic dividend, Dyadic divisor, boolean root) {
        Dyadic scaled = new Dyadic(dividend.integer(), dividend.exponent() - divisor.exponent());
        return root ? Rounding.rootOfQuotient(scaled, divisor.integer()) : Rounding.quotient(scaled, divisor.integer());
    }
}
