package dev.tideline.columns;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Against BigDecimal, which is the definition. Each number is a batch by itself, since one that does not fit spoils its batch. */
class FixedPointsTest {
    private static final int TRIES = 100_000;

    private final Random random = new Random(1);

    @Test
    void sumsProductsAndRoundingsAreExactOrRefused() {
        int products = 0;
        for (int attempt = 0; attempt < TRIES; attempt++) {
            BigDecimal first = number();
            BigDecimal second = random.nextInt(8) == 0
                    ? first.add(number().movePointLeft(9).setScale(36, RoundingMode.DOWN))
                    : number();
            if (!fits(second)) {
                continue;
            }
            check(of(first), first);
            check(FixedPointMath.add(of(first), of(second), false), first.add(second));
            check(FixedPointMath.add(of(first), of(second), true), first.subtract(second));
            FixedPoints product = FixedPointMath.multiply(of(first), of(second));
            if (product != null) {
                check(product, first.multiply(second));
                products++;
            }
            int scale = random.nextInt(FixedPoints.DIGITS + 1);
            for (RoundingMode mode :
                    List.of(RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
                check(FixedPointMath.round(of(first), scale, mode), first.setScale(scale, mode));
            }
        }
        assertThat(products).isGreaterThan(TRIES / 5);
    }

    @Test
    void quotientsHaveTheDigitsOfTheirDefinition() {
        int done = 0;
        for (int attempt = 0; attempt < 5 * TRIES; attempt++) {
            long dividend = random.nextLong() >> random.nextInt(64);
            long divisor = random.nextBoolean() ? random.nextLong() >> random.nextInt(64) : 1L << random.nextInt(53);
            int shift = random.nextInt(-4, 5);
            int leastScale = random.nextBoolean() ? Numerics.QUOTIENT_SCALE : random.nextInt(40);
            FixedPoints quotient =
                    FixedPointQuotients.of(new long[] {dividend}, new long[] {divisor}, shift, leastScale, null, 1);
            if (quotient != null) {
                check(
                        quotient,
                        Numerics.quotient(
                                BigDecimal.valueOf(dividend, shift), BigDecimal.valueOf(divisor), leastScale));
                done++;
            }
        }
        assertThat(done).isGreaterThan(2 * TRIES);
    }

    @Test
    void decimalsComeAndGoUnchanged() {
        for (int attempt = 0; attempt < TRIES; attempt++) {
            long unscaled = random.nextLong() % FixedPoints.BASE >> random.nextInt(64);
            int scale = random.nextInt(FixedPoints.DIGITS + 1);
            FixedPoints number =
                    requireNonNull(FixedPoints.of(LongVector.repeated(unscaled, 1), Type.decimal(18, scale)));
            check(number, BigDecimal.valueOf(unscaled, scale));
            assertThat(number.toUnscaled(scale)).containsExactly(unscaled);
        }
    }

    @Test
    void wideTotalsAreCarriedIntoTheirDigits() {
        for (int attempt = 0; attempt < TRIES; attempt++) {
            BigInteger size = attempt % 5 == 0
                    ? new BigInteger(random.nextInt(56), random).shiftLeft(64)
                    : new BigInteger(random.nextInt(120), random);
            BigInteger total = random.nextBoolean() ? size : size.negate();
            int place = random.nextInt(3);
            check(
                    FixedPointMath.ofTotals(
                            new long[] {total.shiftRight(64).longValue()}, new long[] {total.longValue()}, place),
                    new BigDecimal(total, place * FixedPoints.DIGITS));
        }
    }

    @Test
    void doublesAreRoundedOnceEachWay() {
        for (int attempt = 0; attempt < 2 * TRIES; attempt++) {
            double value = switch (attempt % 4) {
                case 0 -> Math.pow(10, random.nextDouble(-7.9, 14.9));
                case 1 -> Math.pow(10, random.nextInt(-7, 15)) * (1 + random.nextInt(-40, 40) * 0x1p-53);
                case 2 -> -(random.nextLong(1L << 40, 1L << 49) + random.nextInt(8) / 8.0);
                default ->
                    Double.parseDouble(random.nextLong(100_000_000_000_000L, 999_999_999_999_999L) + "5e-"
                            + random.nextInt(2, 22));
            };
            check(
                    FixedPointDoubles.of(new DoubleVector(new double[] {value}, null, 1)),
                    new BigDecimal(value, new MathContext(15, RoundingMode.HALF_EVEN)));

            BigDecimal tie = new BigDecimal(value).add(new BigDecimal(Math.ulp(value) / 2));
            BigDecimal number = attempt % 3 == 0 ? tie.setScale(36, RoundingMode.UP) : number();
            assertThat(FixedPointDoubles.toDoubles(of(number))).containsExactly(number.doubleValue());
        }
    }

    private static void check(@Nullable FixedPoints found, BigDecimal expected) {
        assertThat(found == null ? null : found.toNumerics(null).get(0))
                .isEqualTo(fits(expected) ? Numerics.pack(expected) : null);
    }

    private static boolean fits(BigDecimal number) {
        return number.abs().compareTo(BigDecimal.valueOf(FixedPoints.BASE)) < 0;
    }

    private static FixedPoints of(BigDecimal number) {
        return requireNonNull(FixedPoints.of(Vector.of(Type.TEXT, List.of(Numerics.pack(number))), Type.numeric(0)));
    }

    /** Runs of nines and zeros make carries. */
    private BigDecimal number() {
        int scale = random.nextInt(FixedPoints.MOST_SCALE + 1);
        String choices = List.of("0123456789", "9", "09", "05").get(random.nextInt(4));
        StringBuilder digits = new StringBuilder("0");
        for (int left = random.nextInt(scale + FixedPoints.DIGITS + 1); left > 0; left--) {
            digits.append(choices.charAt(random.nextInt(choices.length())));
        }
        BigDecimal number = new BigDecimal(new BigInteger(digits.toString()), scale);
        return random.nextBoolean() ? number : number.negate();
    }
}
