package dev.tideline.algebra.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.DoubleVector;
import java.math.BigInteger;
import java.util.Arrays;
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
    void limbsNeverOverflow() {
        int rows = 2_500_000;
        double[] values = new double[rows];
        Arrays.fill(values, -64);
        Arrays.fill(values, 0, 100, 1);
        DoubleVector column = new DoubleVector(values, null, rows);
        Products products = new Products(1);
        products.ensureGroups(1);
        products.add(new int[rows], rows, column, column);
        assertSame(products.exact(0, 0), exactly(100 + 4096.0 * (rows - 100)));
    }

    private static void assertExact(int rows, int batch, IntToDoubleFunction value) {
        Products products = new Products(3);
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
                expected = new Dyadic[] {
                    expected[0].plus(x.times(y)), expected[1].plus(x.times(x)), expected[2].plus(y.times(y))
                };
            }
        }
        Products merged = new Products(3);
        for (int which = 0; which < expected.length; which++) {
            assertSame(products.exact(1, which), expected[which]);
            merged.bands(which)
                    .merge(new int[1], 1, products.export(new int[] {1}, 1).get(which));
            assertSame(merged.exact(0, which), expected[which]);
        }
    }

    private static Dyadic exactly(double value) {
        return new Dyadic(BigInteger.valueOf(Bands.significand(value)), Bands.exponent(value));
    }

    private static void assertSame(Dyadic actual, Dyadic expected) {
        assertThat(actual.plus(expected.times(-1)).integer()).isZero();
    }
}
