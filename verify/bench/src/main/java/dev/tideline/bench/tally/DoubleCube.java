package dev.tideline.bench.tally;

import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;

/** Exact sums of doubles. Every generated double is a whole multiple of 2^-64, so it is three whole digits in base 2^28. */
final class DoubleCube {
    private static final int DIGIT_BITS = 28;

    private final List<Cube> digits;
    private final Cube counts;

    DoubleCube(int groups, int levels) {
        digits = List.of(Cube.ofSums(groups, levels), Cube.ofSums(groups, levels), Cube.ofSums(groups, levels));
        counts = Cube.ofSums(groups, levels);
    }

    /** NaN stands for NULL. */
    void add(long group, long level, double value) {
        counts.add(group, level, Double.isNaN(value) ? 0 : 1);
        double rest = Double.isNaN(value) ? 0 : value * 0x1p8;
        for (Cube digit : digits) {
            digit.add(group, level, (long) rest);
            rest = (rest - (long) rest) * 0x1p28;
        }
        if (rest != 0) {
            throw new ArithmeticException(value + " is too fine to be added exactly");
        }
    }

    /** The values that are not NULL, or {@link Cube#EMPTY}. */
    long countAbove(int group, int level) {
        return counts.above(group, level);
    }

    /** The sum over the higher levels, divided and then rounded once. */
    String quotientAbove(int group, int level, long divisor) {
        if (countAbove(group, level) == 0) {
            return null;
        }
        BigInteger sum = BigInteger.ZERO;
        for (Cube digit : digits) {
            sum = sum.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digit.above(group, level)));
        }
        BigDecimal scale = new BigDecimal(BigInteger.valueOf(divisor).shiftLeft(64));
        return ValueText.format(
                Type.DOUBLE,
                new BigDecimal(sum).divide(scale, new MathContext(200)).doubleValue());
    }
}
