package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** What batches add to the meanings of functions, which the acceptance tests compare with PostgreSQL's. */
class EvaluatorTest {
    private static final Reference FIRST = new Reference(0, Type.BIGINT);
    private static final Reference SECOND = new Reference(1, Type.BIGINT);
    private static final Reference TEXT = new Reference(0, Type.TEXT);
    private static final List<Function> ARITHMETIC =
            List.of(Function.ADD, Function.SUBTRACT, Function.MULTIPLY, Function.DIVIDE, Function.MODULO);

    @Property
    void arithmeticIsExactOrAnError(@ForAll long left, @ForAll long right) {
        BigInteger first = BigInteger.valueOf(left);
        BigInteger second = BigInteger.valueOf(right);
        for (Function function : right == 0 ? ARITHMETIC.subList(0, 3) : ARITHMETIC) {
            BigInteger exact = switch (function) {
                case ADD -> first.add(second);
                case SUBTRACT -> first.subtract(second);
                case MULTIPLY -> first.multiply(second);
                case DIVIDE -> first.divide(second);
                default -> first.remainder(second);
            };
            Batch row = Batch.ofRows(List.of(Type.BIGINT, Type.BIGINT), List.of(List.of(left, right)));
            Expression call = call(function, Type.BIGINT, FIRST, SECOND);
            if (exact.bitLength() < Long.SIZE) {
                assertThat(values(call, row)).containsExactly(exact.longValue());
            } else {
                assertFails(call, row, SqlState.OVERFLOW);
            }
        }
    }

    @Property
    void aProductTooLargeForALongIsStillAWideDecimal(@ForAll int left, @ForAll long right) {
        Batch row = Batch.ofRows(List.of(Type.BIGINT, Type.BIGINT), List.of(List.of((long) left, right)));
        assertThat(values(call(Function.MULTIPLY, Type.decimal(38, 0), FIRST, SECOND), row))
                .containsExactly(BigInteger.valueOf(left).multiply(BigInteger.valueOf(right)));
    }

    @Test
    void textThatWouldFillTheHeapIsAnError() {
        Batch batch = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(1000, 5096).mapToObj(row -> List.of("x" + row)).toList());
        assertFails(
                call(Function.REPEAT, Type.TEXT, TEXT, new Literal(10_000L, Type.BIGINT)),
                batch,
                SqlState.RESOURCE_LIMIT);

        Batch one = Batch.ofRows(List.of(Type.TEXT), List.of(List.of("x".repeat(60_000))));
        assertFails(
                call(Function.REPLACE, Type.TEXT, TEXT, new Literal("x", Type.TEXT), TEXT),
                one,
                SqlState.RESOURCE_LIMIT);
    }

    @Test
    void valuesUnderNullsOrBeyondTheSizeRaiseNothing() {
        Vector column = new LongVector(
                new long[] {Long.MIN_VALUE, 0, Long.MAX_VALUE, 3, 0},
                new boolean[] {true, true, true, false, false},
                4);
        Batch batch = new Batch(4, List.of(column, column));
        List<Expression> risky = new ArrayList<>(List.of(
                call(Function.NEGATE, Type.BIGINT, FIRST),
                call(Function.CAST, Type.SMALLINT, FIRST),
                call(Function.CAST, Type.decimal(4, 2), FIRST),
                call(Function.LN, Type.DOUBLE, call(Function.CAST, Type.DOUBLE, FIRST)),
                call(Function.CAST, Type.TIMESTAMP, new Reference(0, Type.DATE)),
                call(
                        Function.DATE_TRUNC,
                        Type.TIMESTAMP,
                        new Literal("month", Type.TEXT),
                        new Reference(0, Type.TIMESTAMP))));
        ARITHMETIC.forEach(function -> risky.add(call(function, Type.BIGINT, FIRST, SECOND)));
        for (Expression expression : risky) {
            assertThat(values(expression, batch)).map(Objects::isNull).containsExactly(true, true, true, false);
        }
    }

    @Test
    void anEarlierConditionGuardsALaterOne() {
        Batch batch = new Batch(4, List.of(Vector.of(Type.BIGINT, Arrays.asList(0L, 2L, null, 9L))));
        Expression nonZero = Expressions.test(Function.NOT_EQUAL, FIRST, new Literal(0L, Type.BIGINT));
        Expression quotient = call(Function.DIVIDE, Type.BIGINT, new Literal(8L, Type.BIGINT), FIRST);
        Expression large = Expressions.test(Function.GREATER, quotient, new Literal(1L, Type.BIGINT));
        Expression both = Expressions.and(List.of(nonZero, large));
        int[] rows = new int[4];
        assertThat(Evaluator.of(both).select(batch, rows)).isOne();
        assertThat(rows[0]).isOne();
        assertThat(values(both, batch)).containsExactly(0L, 1L, null, 0L);
        assertThat(values(call(Function.CASE, Type.BIGINT, nonZero, quotient, FIRST), batch))
                .containsExactly(0L, 4L, null, 0L);
        assertFails(Expressions.and(List.of(large, nonZero)), batch, SqlState.DIVISION_BY_ZERO);
    }

    @Test
    void aDictionaryEntryThatNoRowUsesRaisesNothing() {
        Vector entries = Vector.of(Type.TEXT, Arrays.asList("1", "oops", null));
        Expression number = call(Function.CAST, Type.INTEGER, TEXT);
        assertThat(values(number, new Batch(4, List.of(entries.gather(new int[] {0, 2, 0, 0}, 4)))))
                .containsExactly(1L, null, 1L, 1L);
        assertFails(number, new Batch(4, List.of(entries.gather(new int[] {0, 1, 0, 0}, 4))), SqlState.INVALID_TEXT);
    }

    @Test
    void whatWasWorkedOutForOneDictionaryIsNotUsedForTheNext() {
        Evaluator isA = Evaluator.of(Expressions.test(Function.EQUAL, TEXT, new Literal("a", Type.TEXT)));
        int[] rows = new int[3];
        for (List<String> entries : List.of(List.of("a", "b"), List.of("b", "a"))) {
            Batch batch = new Batch(3, List.of(Vector.of(Type.TEXT, entries).gather(new int[] {0, 1, 1}, 3)));
            int count = isA.select(batch, rows);
            assertThat(Arrays.copyOf(rows, count))
                    .isEqualTo(entries.getFirst().equals("a") ? new int[] {0} : new int[] {1, 2});
        }
    }

    @Test
    void foldingLeavesAFailingConstantForTheRowsThatReachIt() {
        Literal most = new Literal((long) Integer.MAX_VALUE, Type.INTEGER);
        Expression overflow = call(Function.ADD, Type.INTEGER, most, most);
        assertThat(Evaluator.fold(overflow)).isEqualTo(overflow);
        assertThat(Evaluator.fold(call(Function.SUBTRACT, Type.INTEGER, most, most)))
                .isEqualTo(new Literal(0L, Type.INTEGER));
    }

    private static Expression call(Function function, Type type, Expression... arguments) {
        return new Call(function, List.of(arguments), type);
    }

    private static List<Object> values(Expression expression, Batch batch) {
        Vector result = Evaluator.of(expression).evaluate(batch);
        return IntStream.range(0, result.size()).mapToObj(result::get).toList();
    }

    private static void assertFails(Expression expression, Batch batch, SqlState state) {
        assertThatThrownBy(() -> values(expression, batch))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
    }
}
