package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.text.ValueText;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Monotonic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries the table of functions that keep order on the real evaluator, with awkward values. */
class MonotonicTest {
    private static final List<String> OF_NUMBERS = List.of(
            "a + 1",
            "1.5 + a",
            "a - 7",
            "a * 3",
            "0.1 * a",
            "a / 7",
            "a / 0.3",
            "round(a)",
            "round(a, 1)",
            "trunc(a)",
            "floor(a / 2)",
            "ceil(a)",
            "CAST(a AS INTEGER)",
            "CAST(a AS DECIMAL(4,1))",
            "CAST(a AS DOUBLE PRECISION)");
    private static final List<String> OF_EXACT_NUMBERS = List.of("a * 0", "round(a, -1)", "trunc(a, -2)");
    private static final List<String> OF_TIMES = List.of(
            "CAST(a + INTERVAL '5' HOUR AS DATE)",
            "a - INTERVAL '1' DAY",
            "CAST(a AS DATE) + 7",
            "CAST(a AS DATE) - DATE '2000-01-01'",
            "date_trunc('week', a)",
            "date_trunc('century', a)",
            "extract(year FROM a)",
            "extract(isoyear FROM a)",
            "extract(decade FROM a)",
            "extract(century FROM a)",
            "extract(epoch FROM a)",
            "to_char(a, 'YYYY')",
            "to_char(a, 'yyyymmdd')",
            "to_char(a, 'YYYY-\"Q\"Q')",
            "to_char(a, 'YYYY-MM-DD\"T\"HH24:MI:SS')");

    @Test
    void whatIsInTheTableKeepsOrder() {
        RangesTest.VALUES.forEach((type, texts) -> {
            List<Object> values = new ArrayList<>(
                    texts.stream().map(text -> ValueText.parse(type, text)).toList());
            if (type.isNumber()) {
                if (type.equals(Type.DOUBLE)) {
                    values.addAll(List.of(Double.POSITIVE_INFINITY, 0.0, -0.5, 0.5, 0.05, 0.15, 1.5, 2.5));
                } else {
                    OF_EXACT_NUMBERS.forEach(sql -> check(sql, type, values));
                }
                OF_NUMBERS.stream()
                        .filter(sql -> !type.isNumeric() || !sql.contains("/"))
                        .forEach(sql -> check(sql, type, values));
            } else if (type.equals(Type.TIMESTAMP)) {
                // Every seventh hour, across a new year and a leap day.
                long start = (Long) ValueText.parse(type, "1999-12-20 00:30");
                IntStream.range(0, 300).forEach(step -> values.add(start + step * 7 * 3_600_000_000L));
                OF_TIMES.forEach(sql -> check(sql, type, values));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-a",
                "1 - a",
                "a * -1",
                "a * 0",
                "a / -2",
                "1 / a",
                "a + 'Infinity'",
                "abs(a)",
                "sign(a)",
                "a + b"
            })
    void theseDoNotKeepTheOrderOfDoubles(String sql) {
        assertThat(isInTable(RangesTest.bind(sql, Type.DOUBLE))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a + INTERVAL '1' MONTH", "extract(week FROM a)", "to_char(a, 'YY-MM')", "to_char(a, 'YYYY-Mon')",
                "to_char(a, 'YYYY-MM-DD HH')", "to_char(a, 'YYYY-IW')", "to_char(a, 'YYYY-MM-DD MI')", "CAST(a AS TEXT)"
            })
    void norTheseThatOfTimes(String sql) {
        assertThat(isInTable(RangesTest.bind(sql, Type.TIMESTAMP))).isFalse();
    }

    @Test
    void aGreaterNumericCanHaveALesserQuotient() {
        Type type = Type.numeric(0);
        Expression third = RangesTest.bind("a / 3", type);
        Object ofLesser = apply(third, type, ValueText.parse(type, "9.9999999999999999999998"));
        Object ofGreater = apply(third, type, ValueText.parse(type, "10"));
        assertThat(Values.compare(ofGreater, ofLesser)).isNegative();
        assertThat(isInTable(third)).isFalse();

        Expression orderly =
                new Expression.Call(Function.ORDERLY_DIVIDE, ((Expression.Call) third).arguments(), third.type());
        assertThat(isInTable(orderly)).isTrue();
        assertThat(Stream.of("-10", "2.99999999999999999999999", "3", "9.9999999999999999999998", "10")
                        .map(text -> apply(orderly, type, ValueText.parse(type, text)))
                        .toList())
                .isSortedAccordingTo(Values::compare);
    }

    private static boolean isInTable(Expression function) {
        return Monotonic.subject(Monotonic.formattedTime(function).orElse(function)) instanceof Expression.Reference;
    }

    private static void check(String sql, Type type, List<Object> values) {
        Expression function = RangesTest.bind(sql, type);
        assertThat(isInTable(function)).as("%s of %s", sql, type).isTrue();
        assertThat(apply(function, type, null)).as(sql).isNull();
        List<Object> results = new ArrayList<>();
        boolean formats = Monotonic.formattedTime(function).isPresent();
        for (Object value : values.stream().sorted(Values::compare).toList()) {
            if (formats && InfiniteTimes.isInfinite((Long) value, type)) {
                assertThat(apply(function, type, value)).as(sql).isNull();
                continue;
            }
            try {
                results.add(apply(function, type, value));
            } catch (SqlException _) {
                // A function may fail. Its users try again, or prove first that it will not.
            }
        }
        assertThat(results)
                .as("%s of %s", sql, type)
                .isNotEmpty()
                .doesNotContainNull()
                .isSortedAccordingTo(Values::compare);
    }

    private static Object apply(Expression function, Type type, Object value) {
        return Evaluator.of(function)
                .evaluate(Batch.ofRows(List.of(type), List.of(Arrays.asList(value))))
                .get(0);
    }
}
