package dev.tideline.algebra.state;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Exact sums of the products xy, xx and yy of doubles, or of the first one or two. Most values of a column are whole multiples of
 * one unit, and fewer than 2^63 of it. Their products are summed as integers, with no carry. The others go to {@link Bands}.
 * The same loop counts and sums the values themselves, which is far cheaper than a pass of their own.
 */
final class Products {
    /** A group's first limb counts its rows. Then come two for each column's sum, and three for each product. */
    private static final int SUM_LIMBS = 2;

    private static final int LIMBS = 3;
    private static final int LIMB_BITS = 42;
    private static final long LIMB = (1L << LIMB_BITS) - 1;

    /** So many fit in what a limb has to spare. */
    private static final int MOST_ROWS = 1 << 20;

    /** Doubles whose exponents are no further apart fit one unit, whatever their digits. */
    private static final int SPARE_BITS = 10;

    private static final int SAMPLE_ROWS = 64;
    private static final int CACHED_LIMBS = 1 << 16;

    /** Beyond it, a unit or its multiples could be out of a double's range. */
    private static final int MOST_UNIT_EXPONENT = 900;

    private static final long[] ZEROS = new long[Batch.USUAL_ROWS];

    private final List<DoubleSum> totals;
    private final List<Bands> sums;
    private final SmallProducts small;
    private final int firstProduct;
    private final int width;

    /** For each group and product, the part of the sum that is not in the bands. */
    private long[] limbs = {};

    private int groupCount;
    private int xExponent;
    private int yExponent;

    // Since the units were chosen.
    private int rows;
    private int misfits;

    /** Storing it stops the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** @param totals the averages of x and of y, or of x alone if the two are the same. They lag until {@link #settleTotals}. */
    Products(int count, List<DoubleSum> totals) {
        this.totals = totals;
        sums = Stream.generate(Bands::new).limit(count).toList();
        small = new SmallProducts(totals, sums);
        firstProduct = 1 + SUM_LIMBS * totals.size();
        width = firstProduct + LIMBS * count;
    }

    void ensureGroups(int groups) {
        groupCount = Math.max(groupCount, groups);
    }

    /** Only the totals get NaNs and infinities. Both vectors are NULL in the same rows. */
    void add(int[] groups, int count, DoubleVector x, DoubleVector y) {
        if (small.tryAdd(groups, count, groupCount, x, y)) {
            return;
        }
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
            to = from + Math.min(Math.min(count - from, Batch.USUAL_ROWS), MOST_ROWS - rows);
            add(groups, from, to, x, y);
            rows += to - from;
        }
        sums.forEach(Bands::flush);
        totals.forEach(DoubleSum::flush);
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
                    BigInteger.valueOf(limbs[group * width + firstProduct + which * LIMBS + limb]),
                    exponent(which) + limb * LIMB_BITS));
        }
        return total;
    }

    long retainedBytes() {
        return sums.stream().mapToLong(Bands::retainedBytes).sum()
                + (long) Long.BYTES * limbs.length
                + small.retainedBytes();
    }

    private void add(int[] groups, int from, int to, DoubleVector x, DoubleVector y) {
        int count = to - from;
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] errors = scratchpad.longs(count);
            Arrays.fill(errors, 0, count, 0);
            long[] wholeX = scratchpad.longs(count);
            long[] wholeY = totals.size() == 1 ? wholeX : scratchpad.longs(count);
            toMultiples(x.values(), from, count, xExponent, wholeX, errors);
            if (totals.size() > 1) {
                toMultiples(y.values(), from, count, yExponent, wholeY, errors);
            }
            boolean[] nulls = x.nulls();
            if (nulls != null) {
                for (int i = 0; i < count; i++) {
                    long kept = (nulls[from + i] ? 1L : 0L) - 1;
                    wholeX[i] &= kept;
                    wholeY[i] &= kept;
                    errors[i] &= kept;
                    limbs[groups[from + i] * width] += ~kept;
                }
            }
            for (int i = nextError(errors, 0, count); i < count; i = nextError(errors, i + 1, count)) {
                wholeX[i] = 0;
                wholeY[i] = 0;
                addMisfit(groups[from + i], x.values()[from + i], y.values()[from + i]);
            }
            fetchAhead(groups, from, to);
            if (totals.size() == 1) {
                addSquares(groups, from, count, wholeX);
            } else {
                addPairs(groups, from, count, wholeX, wholeY);
            }
        }
    }

    /** Divides each value by the unit, and sets some bit of its error unless that was exact. It has no branch, so it runs in vectors. */
    private static void toMultiples(
            double[] column, int from, int count, int exponent, long[] multiples, long[] errors) {
        double[] values = from == 0 ? column : Arrays.copyOfRange(column, from, from + count);
        double unit = Math.scalb(1.0, exponent);
        double perUnit = 1 / unit;
        for (int i = 0; i < count; i++) {
            multiples[i] = (long) (values[i] * perUnit);
        }
        for (int i = 0; i < count; i++) {
            long whole = multiples[i];
            // The greatest long would pass for 2^63.
            errors[i] |= (Double.doubleToRawLongBits((double) whole * unit - values[i]) << 1)
                    | (((whole + 1) & ~whole) >>> 63);
        }
    }

    private static int nextError(long[] errors, int from, int count) {
        int distance = Arrays.mismatch(errors, from, count, ZEROS, from, count);
        return distance < 0 ? count : from + distance;
    }

    /** The loops that add have few rows under way at once. This one's cache misses overlap. */
    private void fetchAhead(int[] groups, int from, int to) {
        if (groupCount > CACHED_LIMBS / width) {
            long[] table = limbs;
            int stride = width;
            long read = 0;
            for (int row = from; row < to; row++) {
                read += table[groups[row] * stride] + table[groups[row] * stride + stride - 1];
            }
            touched = read;
        }
    }

    private void addSquares(int[] groups, int from, int count, long[] xs) {
        long[] table = limbs;
        for (int i = 0; i < count; i++) {
            int at = groups[from + i] * (1 + SUM_LIMBS + LIMBS);
            long x = xs[i];
            table[at]++;
            addValue(table, at + 1, x);
            addProduct(table, at + 1 + SUM_LIMBS, x, x);
        }
    }

    private void addPairs(int[] groups, int from, int count, long[] xs, long[] ys) {
        long[] table = limbs;
        int stride = width;
        int products = sums.size();
        for (int i = 0; i < count; i++) {
            int at = groups[from + i] * stride;
            long x = xs[i];
            long y = ys[i];
            table[at]++;
            addValue(table, at + 1, x);
            addValue(table, at + 1 + SUM_LIMBS, y);
            addProduct(table, at + 1 + 2 * SUM_LIMBS, x, y);
            if (products > 1) {
                addProduct(table, at + 1 + 2 * SUM_LIMBS + LIMBS, x, x);
            }
            if (products > 2) {
                addProduct(table, at + 1 + 2 * SUM_LIMBS + 2 * LIMBS, y, y);
            }
        }
    }

    private static void addValue(long[] table, int at, long value) {
        table[at] += value & 0xFFFF_FFFFL;
        table[at + 1] += value >> Integer.SIZE;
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
        for (int which = 0; which < totals.size(); which++) {
            totals.get(which).addUncounted(group, which == 0 ? x : y);
        }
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

    /** Brings these groups' totals up to date. */
    void settleTotals(int[] groups, int count) {
        small.settle(groups, count);
        if (limbs.length > 0) {
            long[] counts = take(groups, count, 0);
            for (int which = 0; which < totals.size(); which++) {
                int limb = 1 + SUM_LIMBS * which;
                totals.get(which)
                        .addMultiples(
                                groups,
                                counts,
                                take(groups, count, limb),
                                take(groups, count, limb + 1),
                                which == 0 ? xExponent : yExponent);
            }
        }
    }

    private long[] take(int[] groups, int count, int limb) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            if (hasLimbs(groups[i])) {
                values[i] = limbs[groups[i] * width + limb];
                limbs[groups[i] * width + limb] = 0;
            }
        }
        return values;
    }

    /** Moves the groups' limbs to the bands. They lose their last zeros, so that a sum of small integers takes one band. */
    private void settle(int[] groups, int count) {
        settleTotals(groups, count);
        long[] exponents = new long[count];
        boolean[] areZero = new boolean[count];
        for (int limb = 0; limb < width - firstProduct && limbs.length > 0; limb++) {
            int exponent = exponent(limb / LIMBS) + limb % LIMBS * LIMB_BITS;
            long[] values = take(groups, count, firstProduct + limb);
            for (int i = 0; i < count; i++) {
                int zeros = Long.numberOfTrailingZeros(values[i]);
                areZero[i] = values[i] == 0;
                values[i] >>= zeros;
                exponents[i] = (long) exponent + zeros;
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
