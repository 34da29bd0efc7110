package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LongArithmeticTest {
    private static final int SIZE = 16;

    private interface Loop {
        boolean run(long[] first, long[] second, long[] result, int size);
    }

    @Property(tries = 20_000)
    void aLoopThatDoesNotGiveUpIsExact(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] first = nearPowersOfTwo(random);
        long[] second = nearPowersOfTwo(random);
        check(LongArithmetic::add, Math::addExact, first, second);
        check(LongArithmetic::subtract, Math::subtractExact, first, second);
        check(LongArithmetic::multiply, Math::multiplyExact, first, second);
        check(LongArithmetic::divide, Math::divideExact, first, second);
        check(LongArithmetic::remainder, (left, right) -> left % right, first, second);
    }

    /** Just beside a multiple of the divisor is where a rounded quotient would be wrong. */
    @Property(tries = 20_000)
    void quotientsAreRightBesideMultiples(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long divisor = random.nextLong(1, 2L << random.nextInt(50));
        long limit = 1L << random.nextInt(50, 56);
        long[] values = random.longs(SIZE, -limit, limit)
                .map(value -> value / divisor * divisor + random.nextInt(-1, 2))
                .toArray();
        long[] divisors = IntStream.range(0, SIZE).mapToLong(_ -> divisor).toArray();
        boolean divided = check(LongArithmetic::divide, Math::divideExact, values, divisors);
        assertThat(divided || limit > 1L << 51).isTrue();
        check(
                (first, _, result, size) -> {
                    LongArithmetic.floorDivide(first, divisor, result, size);
                    return true;
                },
                Math::floorDiv,
                values,
                divisors);
    }

    private static boolean check(Loop loop, LongBinaryOperator definition, long[] first, long[] second) {
        long[] result = new long[SIZE];
        boolean succeeded = loop.run(first, second, result, SIZE);
        for (int i = 0; succeeded && i < SIZE; i++) {
            assertThat(result[i]).isEqualTo(definition.applyAsLong(first[i], second[i]));
        }
        return succeeded;
    }

    private static long[] nearPowersOfTwo(SplittableRandom random) {
        long power = 1L << random.nextInt(Long.SIZE);
        return random.longs(SIZE, -1, 2)
                .map(step -> (random.nextBoolean() ? power : -power) + step)
                .toArray();
    }
}
