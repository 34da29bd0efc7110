package dev.tideline.algebra.state;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Exact sums of the products xy, xx and yy of doubles, or of the first one or two. Most values of a column are whole multiples of
 * one unit, and fewer than 2^63 of it. Their products are summed as integers, with no carry. The others go to {@link Bands}.
 */
final class Products {
    private static final int LIMBS = 3;
    private static final int LIMB_BITS = 42;
    private static final long LIMB = (1L << LIMB_BITS) - 1;

    /** So many fit in what a limb has to spare. */
    private static final int MOST_ROWS = 1 << 20;

    /** Doubles whose exponents are no further apart fit one unit, whatever their digits. */
    private static final int SPARE_BITS = 10;

    private static final int SAMPLE_ROWS = 64;

    /** Beyond it, a unit or its multiples could be out of a double's range. */
    private static final int MOST_UNIT_EXPONENT = 900;

    private final List<Bands> sums;
    private final int width;

    /** For each group and product, the part of the sum that is not in the bands. */
    private long[] limbs = {};

    private int groupCount;
    private int xExponent;
    private int yExponent;

    // Since the units were chosen.
    private int rows;
    private int misfits;

    Products(int count) {
        sums = Stream.generate(Bands::new).limit(count).toList();
        width = LIMBS * count;
    }

    void ensureGroups(int groups) {
        groupCount = Math.max(groupCount, groups);
    }

    /** Skips NaNs and infinities. Both vectors are NULL in the same rows. */
    void add(int[] groups, int count, DoubleVector x, DoubleVector y) {
        if (limbs.length < (long) groupCount * width) {
            limbs = Arrays.copyOf(limbs, Math.max(Math.multiplyExact(groupCount, width), 2 * limbs.length));
        }
        for (int from = 0, to; from < count; from = to) {
            if (rows == 0 || rows == MOST_ROWS || misfits > rows / 8 + groupCount) {
                int[] all = IntStream.range(0, rows == 0 ? 0 : groupCount).toArray();
                settle(all, all.length);
                xExponent = unitExponent(x, from, count);
                yExponent = unitExponent(y, from, count);
                rows = 0;
                misfits = 0;
            }
            to = from + Math.min(count - from, MOST_ROWS - rows);
            add(groups, from, to, x, y);
            rows += to - from;
        }
        sums.forEach(Bands::flush);
    }

    /** For terms that are no products of doubles, and for other states. */
    Bands bands(int which) {
        return sums.get(which);
    }

    List<Vector> export(int[] groups, int count) {
        settle(groups, count);
        return sums.stream().map(bands -> bands.export(groups, count)).toList();
    }

    Dyadic exact(int group, int which) {
        Dyadic total = sums.get(which).exact(group);
        for (int limb = 0; limb < LIMBS && hasLimbs(group); limb++) {
            total = total.plus(new Dyadic(
                    BigInteger.valueOf(limbs[group * width + which * LIMBS + limb]),
                    exponent(which) + limb * LIMB_BITS));
        }
        return total;
    }

    long retainedBytes() {
        return sums.stream().mapToLong(Bands::retainedBytes).sum() + (long) Long.BYTES * limbs.length;
    }

    private void add(int[] groups, int from, int to, DoubleVector x, DoubleVector y) {
        double[] xs = x.values();
        double[] ys = y.values();
        boolean[] nulls = x.nulls();
        double xUnit = Math.scalb(1.0, xExponent);
        double yUnit = Math.scalb(1.0, yExponent);
        double perX = 1 / xUnit;
        double perY = 1 / yUnit;
        long[] table = limbs;
        int stride = width;
        for (int row = from; row < to; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            long wholeX = (long) (xs[row] * perX);
            long wholeY = (long) (ys[row] * perY);
            // The greatest long would pass for 2^63.
            if (wholeX * xUnit != xs[row]
                    || wholeY * yUnit != ys[row]
                    || wholeX == Long.MAX_VALUE
                    || wholeY == Long.MAX_VALUE) {
                addMisfit(groups[row], xs[row], ys[row]);
                continue;
            }
            int at = groups[row] * stride;
            addProduct(table, at, wholeX, wholeY);
            if (stride > LIMBS) {
                addProduct(table, at + LIMBS, wholeX, wholeX);
            }
            if (stride > 2 * LIMBS) {
                addProduct(table, at + 2 * LIMBS, wholeY, wholeY);
            }
        }
    }

    private static void addProduct(long[] table, int at, long left, long right) {
        long low = left * right;
        long high = Math.multiplyHigh(left, right);
        table[at] += low & LIMB;
        table[at + 1] += ((low >>> LIMB_BITS) | (high << (Long.SIZE - LIMB_BITS))) & LIMB;
        table[at + 2] += high >> (2 * LIMB_BITS - Long.SIZE);
    }

    private void addMisfit(int group, double x, double y) {
        misfits++;
        for (int which = 0; which < sums.size(); which++) {
            double first = which == 2 ? y : x;
            double second = which == 1 ? x : y;
            if (Double.isFinite(first) && Double.isFinite(second) && first != 0 && second != 0) {
                long left = Bands.significand(first);
                long right = Bands.significand(second);
                int exponent = Bands.exponent(first) + Bands.exponent(second);
                long low = left * right;
                sums.get(which).add(group, low, exponent);
                sums.get(which).add(group, Math.multiplyHigh(left, right) + (low >>> 63), exponent + Long.SIZE);
            }
        }
    }

    /** Moves the groups' limbs to the bands. They lose their last zeros, so that a sum of small integers takes one band. */
    private void settle(int[] groups, int count) {
        long[] values = new long[count];
        long[] exponents = new long[count];
        boolean[] areZero = new boolean[count];
        for (int limb = 0; limb < width && limbs.length > 0; limb++) {
            int exponent = exponent(limb / LIMBS) + limb % LIMBS * LIMB_BITS;
            for (int i = 0; i < count; i++) {
                int at = groups[i] * width + limb;
                areZero[i] = !hasLimbs(groups[i]) || limbs[at] == 0;
                if (!areZero[i]) {
                    int zeros = Long.numberOfTrailingZeros(limbs[at]);
                    values[i] = limbs[at] >> zeros;
                    exponents[i] = (long) exponent + zeros;
                    limbs[at] = 0;
                }
            }
            sums.get(limb / LIMBS).add(groups, new LongVector(values, areZero, count), exponents);
        }
    }

    private boolean hasLimbs(int group) {
        return (long) group * width < limbs.length;
    }

    private int exponent(int which) {
        return (which == 2 ? yExponent : xExponent) + (which == 1 ? xExponent : yExponent);
    }

    /** That of the unit which suits most of a sample. It bears only on speed. */
    private static int unitExponent(DoubleVector column, int from, int to) {
        int[] exponents = new int[Math.min(SAMPLE_ROWS, to - from)];
        int size = 0;
        for (int row = from; row < to && size < exponents.length; row++) {
            if (!column.isNull(row) && column.values()[row] != 0) {
                exponents[size++] = Math.getExponent(column.values()[row]);
            }
        }
        Arrays.sort(exponents, 0, size);
        int middle = 0;
        for (int low = 0, high = 0, most = 0; high < size; high++) {
            while (exponents[high] - exponents[low] > SPARE_BITS) {
                low++;
            }
            if (high - low >= most) {
                most = high - low;
                middle = (exponents[low] + exponents[high]) >> 1;
            }
        }
        return Math.clamp(middle - SPARE_BITS / 2 - (Double.PRECISION - 1L), -MOST_UNIT_EXPONENT, MOST_UNIT_EXPONENT);
    }
}
