package dev.tideline.algebra.defined;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class LongFractionTest {
    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void aProductMadeInStepsIsTheLibrarys(@ForAll Random random) {
        BigInteger left = number(random, (1 << 20) + random.nextInt(1 << 21));
        BigInteger right = number(random, 1 + random.nextInt(1 << 21));
        LongFraction product = new LongFraction(left, BigInteger.ONE).times(new LongFraction(right, BigInteger.TWO));
        // Printing them would take longer than the test.
        assertThat(product.equals(new LongFraction(left.multiply(right), BigInteger.TWO)))
                .isTrue();
    }

    private static BigInteger number(Random random, int bits) {
        BigInteger magnitude = new BigInteger(bits, new Random(random.nextLong()));
        return random.nextBoolean() ? magnitude : magnitude.negate();
    }
}
