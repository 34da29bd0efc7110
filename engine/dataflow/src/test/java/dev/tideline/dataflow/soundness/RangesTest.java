package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Pruning and filter pushdown rest on range analysis, so it is tried against the real evaluator, on awkward values. */
public class RangesTest {
    private static final Type MONEY = Type.decimal(5, 2);
    private static final Type WIDE = Type.decimal(38, 2);
    private static final Type VARYING = Type.numeric(1);
    public static final List<Type> TYPES = List.of(
            Type.SMALLINT, Type.BIGINT, MONEY, WIDE, VARYING, Type.DOUBLE, Type.DATE, Type.TIMESTAMP, Type.TEXT);
    public static final Map<Type, List<String>> VALUES = Map.of(
            Type.SMALLINT,
            List.of("-32768", "-3", "0", "1", "200", "32767"),
            Type.BIGINT,
            List.of("-9223372036854775808", "-1", "0", "2", "40000", "9223372036854775807"),
            MONEY,
            List.of("-999.99", "-0.50", "0", "0.01", "2.5", "999.99"),
            WIDE,
            List.of("-1e35", "-1.5", "0", "7", "9e35"),
            VARYING,
            List.of("-9.99e999", "-2.55", "-1e-400", "0", "0.04", "0.3333333333333333333333", "7", "1e400"),
            Type.DOUBLE,
            List.of("-Infinity", "-1e308", "-2.5", "-0", "5e-324", "0.25", "3", "1e308", "NaN"),
            Type.DATE,
            List.of("-infinity", "0001-01-01", "1969-12-31", "2026-01-01", "9999-12-31", "infinity"),
            Type.TIMESTAMP,
            List.of(
                    "-infinity",
                    "0001-01-01 00:00",
                    "1969-12-31 23:59:59",
                    "2026-01-01 08:30",
                    "9999-12-31 23:59",
                    "infinity"),
            Type.TEXT,
            List.of("", "12", "a%", "b\\\\", "é"));

    private static final List<String> NUMERIC = List.of(
            "a + b",
            "a - b",
            "a * b",
            "a / b",
            "a % b",
            "-a",
            "abs(a)",
            "round(a)",
            "floor(a)",
            "sign(a)",
            "a < b",
            "a = b",
            "a >= b",
            "NOT (a <> b)",
            "a IN (0, 2, NULL)",
            "a IS DISTINCT FROM b",
            "a > 0 AND b > 0",
            "a > 0 OR b IS NULL",
            "coalesce(a, b)",
            "greatest(a, b)",
            "CASE WHEN a > 0 THEN a ELSE b END",
            "CAST(a AS SMALLINT)",
            "CAST(a AS DECIMAL(4,1))",
            "CAST(a AS DOUBLE PRECISION)",
            "CAST(a AS TEXT)");
    private static final List<String> TIME = List.of(
            "CAST(a AS DATE)",
            "CAST(a AS TIMESTAMP)",
            "a + INTERVAL '1' DAY",
            "a - INTERVAL '1' DAY",
            "CAST(a AS DATE) + 7",
            "CAST(a AS DATE) - CAST(b AS DATE)",
            "date_trunc('hour', a)",
            "date_trunc('day', a)",
            "date_trunc('week', a)",
            "extract(year FROM a)",
            "extract(decade FROM a)",
            "extract(epoch FROM a)",
            "CAST(CAST(a AS TIMESTAMP) AS TIME)",
            "CAST(a AS TIMESTAMP) AT TIME ZONE 'Asia/Tokyo'",
            "extract(month FROM a)",
            "to_char(a, 'YYYY-MM')",
            "a <= b");
    private static final List<String> TEXT = List.of(
            "a || b",
            "lower(a)",
            "a LIKE b",
            "a LIKE 'a%'",
            "substring(a, 1, 1)",
            "substring(a, 1, length(b) - 1)",
            "split_part(a, b, 1)",
            "CAST(a AS INTEGER)",
            "a < b");

    @Test
    void noValueOrErrorFallsOutsideItsRange() {
        Random random = new Random(1);
        for (Type type : TYPES) {
            for (String sql : expressions(type)) {
                Expression expression = bind(sql, type);
                for (int trial = 0; trial < 200; trial++) {
                    check(sql, expression, type, List.of(someValues(type, random), someValues(type, random)));
                }
            }
        }
    }

    /** Of columns a and b of this type. */
    public static List<String> expressions(Type type) {
        return type.isNumber() ? NUMERIC : type.equals(Type.TEXT) ? TEXT : TIME;
    }

    private static void check(String sql, Expression expression, Type type, List<List<Object>> columns) {
        Range range = Ranges.of(
                expression,
                column -> columns.get(column).stream()
                        .map(Range::exactly)
                        .reduce(Range::union)
                        .orElseThrow());
        Evaluator evaluator = Evaluator.of(expression);
        for (Object a : columns.getFirst()) {
            for (Object b : columns.getLast()) {
                Supplier<String> story = () -> "%s of %s %s and %s, within %s".formatted(sql, type, a, b, range);
                try {
                    Object value = evaluator
                            .evaluate(Batch.ofRows(List.of(type, type), List.of(Arrays.asList(a, b))))
                            .get(0);
                    assertThat(value == null ? range.nullable() : range.mayEqual(Range.exactly(value)))
                            .as(story)
                            .isTrue();
                } catch (SqlException _) {
                    assertThat(range.mayFail()).as(story).isTrue();
                }
            }
        }
    }

    private static List<Object> someValues(Type type, Random random) {
        List<String> texts = VALUES.get(type);
        return random.ints(1 + random.nextInt(3), -1, texts.size())
                .mapToObj(i -> i < 0 ? null : ValueText.parse(type, texts.get(i)))
                .toList();
    }

    /** The expression over a scan of columns a and b. */
    public static Expression bind(String sql, Type type) {
        Table table =
                new Table(0, "t", List.of(new Column("a", type, true), new Column("b", type, true)), List.of(), 1);
        Planner.Context context = new Planner.Context(_ -> Optional.of(table), List.of(), Instant.EPOCH);
        Plan plan = new Planner(Evaluator::fold)
                .plan((Statement.Query) Statements.parse("SELECT " + sql + " FROM t"), context);
        Expression expression = Expressions.references(plan.columns()).getFirst();
        for (; plan instanceof Plan.Project project; plan = project.input()) {
            expression = Expressions.substitute(expression, project.expressions());
        }
        return expression;
    }
}
