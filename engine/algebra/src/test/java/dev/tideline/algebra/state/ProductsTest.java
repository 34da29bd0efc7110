package dev.tideline.algebra.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.fold.Sums;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.TextWriter;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProductsTest {
    private final Random random = new Random(1);

    @Test
    void sumsAreExactWhileTheValuesDrift() {
        assertExact(30_000, 1000, row -> Math.scalb(random.nextGaussian(), row / 300 - 50));
    }

    @Test
    void sumsAreExactForValuesOfAnySize() {
        assertExact(5000, 500, _ -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1080, 1024)));
    }

    @Test
    void sumsAreExactAtTheEdgeOfAUnit() {
        assertExact(400, 400, row -> row < 100 ? 1 : Math.scalb(row % 2 == 0 ? 1.0 : -1.0, row / 2 - 130));
    }

    @Test
    void sumsAreExactWhereBatchesOfSmallIntegersMeetOthers() {
        double[] odd = {0.5, 0x1p20, -0x1p20 - 1, 0x1p52, -0x1.8p53, 1e-300};
        assertExact(
                20_000,
                100,
                row -> row % 100 > 0 && random.nextInt(400) == 0
                        ? odd[random.nextInt(odd.length)]
                        : random.nextInt(-1 << 20, 1 << 20) >> random.nextInt(20));
    }

    @Test
    void sumsOfSmallIntegersNeverOverflow() {
        int batches = 2100;
        double[] values = new double[4096];
        Arrays.fill(values, -0x1p20);
        boolean[] nulls = new boolean[values.length];
        nulls[7] = true;
        DoubleVector column = new DoubleVector(values, nulls, values.length);
        DoubleSum total = average();
        Products products = new Products(1, List.of(total));
        products.ensureGroups(1);
        for (int batch = 0; batch < batches; batch++) {
            products.add(new int[values.length], values.length, column, column);
        }
        products.settleTotals(new int[1], 1);
        long rows = 4095L * batches;
        assertThat(total.rows(0)).isEqualTo(rows);
        assertSame(total.exact(0), exactly(-0x1p20).times(rows));
        assertSame(products.exact(0, 0), exactly(0x1p40).times(rows));
    }

    @Test
    void limbsNeverOverflow() {
        int rows = 2_500_000;
        double[] values = new double[rows];
        Arrays.fill(values, -64);
        Arrays.fill(values, 0, 100, 1);
        DoubleSum total = average();
        DoubleVector column = new DoubleVector(values, null, rows);
        Products products = new Products(1, List.of(total));
        products.ensureGroups(1);
        products.add(new int[rows], rows, column, column);
        assertSame(products.exact(0, 0), exactly(100 + 4096.0 * (rows - 100)));
        products.settleTotals(new int[1], 1);
        assertSame(total.exact(0), exactly(100 - 64.0 * (rows - 100)));
        assertThat(total.rows(0)).isEqualTo(rows);
    }

    @Test
    void fullLimbsReachTheTotalAtEitherEdgeOfItsWindow() {
        int rows = 1 << 20;
        for (int exponent : new int[] {-20, -19, 23, 24}) {
            for (double sign : new double[] {-1, 1}) {
                double usual = Math.scalb(1.0, exponent);
                double largest = sign * Math.nextDown(64 * usual);
                double[] values = new double[rows];
                Arrays.setAll(values, row -> row < 100 ? usual : largest);
                DoubleVector column = new DoubleVector(values, null, rows);
                DoubleSum total = average();
                Products products = new Products(1, List.of(total));
                products.ensureGroups(1);
                products.add(new int[rows], rows, column, column);
                products.settleTotals(new int[1], 1);
                assertSame(
                        total.exact(0),
                        exactly(usual).times(100).plus(exactly(largest).times(rows - 100L)));
            }
        }
    }

    @Test
    void whatLiesBehindNullsIsNeitherCountedNorSummed() {
        DoubleVector column = new DoubleVector(
                new double[] {3, Double.NaN, 5, 1e300, 4}, new boolean[] {false, true, true, true, false}, 5);
        DoubleSum total = average();
        Products products = new Products(1, List.of(total));
        products.ensureGroups(2);
        products.add(new int[] {0, 0, 0, 1, 0}, 5, column, column);
        products.settleTotals(new int[] {0, 1}, 2);
        assertThat(total.rows(new int[] {0, 1}, 2)).containsExactly(2, 0);
        assertThat(total.nonFinite(0)).isZero();
        assertSame(total.exact(0), exactly(7));
        assertSame(products.exact(0, 0), exactly(25));
    }

    @Test
    void exportedNumbersKeepTheirSpelling() {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long number : new long[] {random.nextLong() >> bits, 1L << bits, -(1L << bits), (1L << bits) - 1}) {
                StringBuilder expected = new StringBuilder();
                long rest = (number << 1) ^ (number >> 63);
                for (; rest >>> 5 != 0; rest >>>= 6) {
                    expected.append((char) ('@' + (rest & 63)));
                }
                expected.append((char) (' ' + rest));
                TextWriter out = new TextWriter(1, 0);
                Bands.write(number, out);
                out.endRow();
                assertThat(out.build().string(0)).isEqualTo(expected.toString());
                for (String after : List.of("", "~~~", "~~~~~~~~~~")) {
                    ByteBuffer text = ByteBuffer.wrap(
                            (expected + after).getBytes(StandardCharsets.US_ASCII), 0, expected.length());
                    assertThat(Bands.read(text)).isEqualTo(number);
                    assertThat(text.hasRemaining()).isFalse();
                }
            }
        }
    }

    private static void assertExact(int rows, int batch, IntToDoubleFunction value) {
        List<DoubleSum> totals = List.of(average(), average());
        Dyadic[] expectedTotals = {Dyadic.ZERO, Dyadic.ZERO};
        Products products = new Products(3, totals);
        products.ensureGroups(2);
        Dyadic[] expected = {Dyadic.ZERO, Dyadic.ZERO, Dyadic.ZERO};
        int[] groups =
                IntStream.range(0, batch).map(row -> Math.min(row % 5, 1)).toArray();
        for (int from = 0; from < rows; from += batch) {
            double[] xs = IntStream.range(from, from + batch).mapToDouble(value).toArray();
            double[] ys = IntStream.range(from, from + batch).mapToDouble(value).toArray();
            products.add(groups, batch, new DoubleVector(xs, null, batch), new DoubleVector(ys, null, batch));
            for (int row = 0; row < batch; row++) {
                Dyadic x = exactly(xs[row]).times(groups[row]);
                Dyadic y = exactly(ys[row]).times(groups[row]);
                expectedTotals = new Dyadic[] {expectedTotals[0].plus(x), expectedTotals[1].plus(y)};
                expected = new Dyadic[] {
                    expected[0].plus(x.times(y)), expected[1].plus(x.times(x)), expected[2].plus(y.times(y))
                };
            }
        }
        products.settleTotals(new int[] {1}, 1);
        for (int which = 0; which < totals.size(); which++) {
            assertSame(totals.get(which).exact(1), expectedTotals[which]);
            assertThat(totals.get(which).rows(1)).isEqualTo(rows * 4L / 5);
        }
        Products merged = new Products(3, List.of());
        for (int which = 0; which < expected.length; which++) {
            assertSame(products.exact(1, which), expected[which]);
            merged.bands(which)
                    .merge(new int[1], 1, products.export(new int[] {1}, 1).get(which));
            assertSame(merged.exact(0, which), expected[which]);
        }
    }

    private static DoubleSum average() {
        DoubleSum average = new DoubleSum(Sums.COUNTED_DOUBLES, true, false);
        average.ensureGroups(2);
        return average;
    }

    private static Dyadic exactly(double value) {
        return new Dyadic(BigInteger.valueOf(Bands.significand(value)), Bands.exponent(value));
    }

    private static void assertSame(Dyadic actual, Dyadic expected) {
        assertThat(actual.plus(expected.times(-1)).integer()).isZero();
    }
}
