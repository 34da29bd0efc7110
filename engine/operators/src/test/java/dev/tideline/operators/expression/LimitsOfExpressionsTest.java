package dev.tideline.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.operators.Projection;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LimitsOfExpressionsTest {
    private static final Expression TEXT = new Reference(0, Type.TEXT);

    @ParameterizedTest
    @ValueSource(
            strings = {"((a{1000}){1000}){1000}", "(?:[a-z]{2,200}){200,}", "(a{200}|\\)){200}", "((a{99})*){999}"})
    void aPatternThatWouldCompileToTooMuchIsRefused(String pattern) {
        assertFails(SqlState.INVALID_REGULAR_EXPRESSION, () -> matches("a", pattern, ""));
    }

    @Test
    void largeRepetitionsSideBySideAreNot() {
        assertThat(matches("a".repeat(900) + "{", "^\\w{0,255}a{255}(?:[{(]?a){255}a{1,255}\\{$", ""))
                .isEqualTo(1L);
    }

    @Test
    void ignoringCaseEndsForEveryLetter() {
        List<Integer> refused = new ArrayList<>();
        IntStream.range('A', 0x20000)
                .filter(point -> Character.toUpperCase(point) != Character.toLowerCase(point))
                .forEach(point -> {
                    try {
                        assertThat(matches(Character.toString(point), Character.toString(point), "i"))
                                .isEqualTo(1L);
                    } catch (SqlException _) {
                        refused.add(point);
                    }
                });
        assertThat(refused).hasSize(9);
        assertFails(SqlState.NOT_SUPPORTED, () -> matches("a", "[\u0400-\u2000]", "i"));
        assertThat(matches("Я", "[а-я一-龥]", "i")).isEqualTo(1L);
    }

    static Stream<Expression> searchesThatTakeMinutes() {
        String many = "a".repeat(100_000);
        return Stream.of(
                call(Function.LIKE, Type.BOOLEAN, "%" + "a_".repeat(50_000) + "b%", ""),
                call(Function.LIKE, Type.BOOLEAN, "%ab" + many + "%", ""),
                call(Function.REGEXP_LIKE, Type.BOOLEAN, "(a|aa){0,999}b", ""),
                call(Function.STRPOS, Type.INTEGER, many + "ba"),
                call(Function.REPLACE, Type.TEXT, many + "ba", ""),
                call(Function.TRANSLATE, Type.TEXT, "b".repeat(100_000), ""),
                call(Function.LTRIM, Type.TEXT, "b".repeat(100_000) + "a"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("searchesThatTakeMinutes")
    void aCancelStopsTheSearchOfOneValue(Expression search) {
        Batch row = Batch.ofRows(List.of(Type.TEXT), List.of(List.of("a".repeat(4_000_000))));
        Evaluator evaluator = Evaluator.of(search);
        int[] checks = {0};
        assertFails(
                SqlState.CANCELLED,
                () -> Cancellation.run(Cancellation.when(() -> ++checks[0] > 200), () -> evaluator.evaluate(row)));
    }

    @Test
    void aBatchOfLongResultsIsCutAndNotRefused() {
        Batch batch = Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, 1000).mapToObj(row -> List.of("" + row)).toList());
        String tail = "x".repeat(60_000);
        Expression longer = call(Function.CONCAT, Type.TEXT, tail);

        List<Batch> parts = new ArrayList<>();
        new Projection(List.of(longer), Sink.of(parts::add, () -> {})).accept(batch);
        assertThat(parts).allMatch(part -> part.size() < 300);
        int next = 0;
        for (Batch part : parts) {
            for (int row = 0; row < part.size(); row++) {
                assertThat(part.column(0).get(row)).isEqualTo(next++ + tail);
            }
        }
        assertThat(next).isEqualTo(1000);

        int[] rows = new int[1000];
        Expression test = new Call(Function.STARTS_WITH, List.of(longer, new Literal("77", Type.TEXT)), Type.BOOLEAN);
        assertThat(Evaluator.of(test).select(batch, rows)).isEqualTo(11);
        assertThat(rows).startsWith(77, 770, 771).contains(779);
    }

    private static Object matches(String text, String pattern, String flags) {
        return Evaluator.of(call(Function.REGEXP_LIKE, Type.BOOLEAN, pattern, flags))
                .evaluate(Batch.ofRows(List.of(Type.TEXT), List.of(List.of(text))))
                .get(0);
    }

    private static Expression call(Function function, Type type, String... further) {
        return new Call(
                function,
                Stream.concat(Stream.of(TEXT), Stream.of(further).map(text -> new Literal(text, Type.TEXT)))
                        .toList(),
                type);
    }

    private static void assertFails(SqlState state, ThrowingCallable action) {
        assertThatExceptionOfType(SqlException.class).isThrownBy(action).matches(error -> error.state() == state);
    }
}
