package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoughComparisonTest {
    private static final Type NUMERIC = Type.numeric(18);
    private static final List<Type> TYPES = List.of(NUMERIC, NUMERIC, Type.decimal(9, 2), Type.INTEGER);
    private static final List<String> NUMBERS = List.of(
            "0",
            "1",
            "-1",
            "3",
            "0.1",
            "0.3",
            "-2.5",
            "0.333333333333333333",
            "0.33333333333333333333333334",
            "1.00000000000000000000000001",
            "0.99999999999999",
            "1e-30",
            "-1e-139",
            "1e-400",
            "1e139",
            "-1e400",
            "1e999");

    private final Random random = new Random(1);

    @Test
    void whatDoublesSettleIsWhatTheExactValuesGive() {
        int settled = 0;
        for (int round = 0; round < 30_000; round++) {
            Expression left = value(3);
            Expression right = value(2);
            Call less = new Call(Function.LESS, List.of(left, right), Type.BOOLEAN);
            Batch row = Batch.ofRows(
                    TYPES,
                    List.of(Arrays.asList(
                            number(),
                            random.nextInt(9) == 0 ? null : number(),
                            pick(List.of(0L, 10L, 30L, -250L)),
                            pick(List.of(0L, 3L, -1L, 50_000L)))));
            assertThat(Enclosures.canCompare(less)).isTrue();
            try (Scratchpad scratchpad = Scratchpad.open()) {
                long truth = Enclosures.compare(less, ActiveRows.all(row, scratchpad))[0];
                if (truth >= 0) {
                    settled++;
                    assertThat(exactly(left, row).compareTo(exactly(right, row)))
                            .as("%s", less)
                            .isEqualTo(truth == 1 ? -1 : 1);
                }
            }
        }
        assertThat(settled).isBetween(5000, 25_000);
    }

    @Test
    void tiesAndNullsAreSettledExactlyBesideOtherRows() {
        Expression thrice = call(Function.MULTIPLY, new Reference(0, NUMERIC), new Literal(packed("3"), NUMERIC));
        Evaluator atLeast =
                Evaluator.of(Expressions.test(Function.GREATER_OR_EQUAL, thrice, new Literal(packed("0.3"), NUMERIC)));
        Vector values = Vector.of(
                NUMERIC,
                Arrays.asList(packed("5"), packed("0.1"), null, packed("-5"), packed("0.09999999999999999999")));
        Vector truths = atLeast.evaluate(new Batch(5, List.of(values)));
        assertThat(atLeast).isInstanceOf(RoughComparison.class);
        assertThat(IntStream.range(0, 5).mapToObj(truths::get)).containsExactly(1L, 1L, null, 0L, 0L);
    }

    private static BigDecimal exactly(Expression value, Batch row) {
        return Numerics.unpack((String) Evaluator.of(value).evaluate(row).get(0));
    }

    private Expression value(int depth) {
        Reference count = new Reference(3, Type.INTEGER);
        return switch (random.nextInt(depth == 0 ? 4 : 10)) {
            case 0 -> new Literal(number(), NUMERIC);
            case 1 -> new Reference(random.nextInt(2), NUMERIC);
            case 2 -> call(Function.CAST, new Reference(2, TYPES.get(2)));
            case 3 -> call(Function.CAST, new Call(Function.MULTIPLY, List.of(count, count), Type.INTEGER));
            case 4 -> call(Function.ABS, value(depth - 1));
            case 5 ->
                call(
                        Function.CASE,
                        Expressions.test(pick(List.of(Function.EQUAL, Function.GREATER)), value(0), value(0)),
                        value(depth - 1),
                        value(depth - 1));
            default ->
                call(
                        pick(List.of(Function.ADD, Function.SUBTRACT, Function.MULTIPLY, Function.DIVIDE)),
                        value(depth - 1),
                        value(depth - 1));
        };
    }

    private static Expression call(Function function, Expression... arguments) {
        return new Call(function, List.of(arguments), NUMERIC);
    }

    private String number() {
        return packed(pick(NUMBERS));
    }

    private static String packed(String number) {
        return Numerics.pack(new BigDecimal(number));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
