package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Sums, differences and casts in 128 bits, against BigDecimal, at the edges of words and of 38 digits. */
class WideArithmeticTest {
    private static final BigInteger LIMIT = BigInteger.TEN.pow(38);
    private static final List<BigInteger> EDGES = List.of(
            BigInteger.ZERO,
            BigInteger.TWO.pow(63),
            BigInteger.TWO.pow(64),
            BigInteger.TWO.pow(126),
            LIMIT.shiftRight(1),
            LIMIT);

    @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
    void resultsAreExactOrOverflow(@ForAll Random random) {
        BigDecimal first = number(random);
        BigDecimal second = number(random);
        Type result = Type.decimal(38, Math.max(first.scale(), second.scale()));
        assertThat(evaluate(Function.ADD, result, first, second)).isEqualTo(unscaled(first.add(second)));
        assertThat(evaluate(Function.SUBTRACT, result, first, second)).isEqualTo(unscaled(first.subtract(second)));
        BigDecimal factor = new BigDecimal(BigInteger.valueOf(random.nextLong() >> random.nextInt(64)));
        Type product = Type.decimal(38, first.scale());
        assertThat(evaluate(Function.MULTIPLY, product, first, factor)).isEqualTo(unscaled(first.multiply(factor)));
        assertThat(evaluate(Function.MULTIPLY, product, factor, first)).isEqualTo(unscaled(first.multiply(factor)));
        BigDecimal rescaled = first.setScale(result.scale());
        assertThat(evaluate(Function.CAST, result, first)).isEqualTo(unscaled(rescaled));
        assertThat(evaluate(Function.SATURATING_CAST, result, first))
                .isEqualTo(rescaled.unscaledValue().min(LIMIT).max(LIMIT.negate()));
    }

    private static BigDecimal number(Random random) {
        BigInteger near = random.nextBoolean()
                ? EDGES.get(random.nextInt(EDGES.size())).add(BigInteger.valueOf(random.nextInt(-2, 2)))
                : new BigInteger(random.nextInt(127), random);
        BigInteger magnitude = near.min(LIMIT.subtract(BigInteger.ONE));
        int scale = List.of(0, 2, 18, 18, 20, 38).get(random.nextInt(6));
        return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), scale);
    }

    private static Object unscaled(BigDecimal number) {
        return number.unscaledValue().abs().compareTo(LIMIT) < 0 ? number.unscaledValue() : SqlState.OVERFLOW;
    }

    private static Object evaluate(Function function, Type result, BigDecimal... operands) {
        List<Expression> arguments = Stream.of(operands)
                .<Expression>map(operand -> new Literal(operand.unscaledValue(), Type.decimal(38, operand.scale())))
                .toList();
        try {
            return Evaluator.of(new Call(function, arguments, result))
                    .evaluate(new Batch(1, List.of()))
                    .get(0);
        } catch (SqlException failure) {
            return failure.state();
        }
    }
}
