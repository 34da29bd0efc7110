package dev.tideline.dataflow.frontier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.soundness.RangesTest;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.estimate.Range;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A box may be too wide and never too narrow. That is tried against the real evaluator, on awkward values. */
class BoxesTest {
    private static final List<String> OF_TIMES = List.of(
            "extract(day FROM a)",
            "extract(hour FROM a)",
            "extract(doy FROM a)",
            "extract(quarter FROM a)",
            "CAST(a AS TEXT)",
            "CAST(CAST(a AS DATE) AS TEXT)",
            "to_char(a, 'YYYY')",
            "to_char(a, 'YYYY-DD')",
            "to_char(a, 'YYYY-MM-DD HH')",
            "to_char(a + INTERVAL '900' DAY, 'YYYY-MM-DD HH24')",
            "to_char(a + INTERVAL '9000' DAY, 'YYYY')",
            "extract(year FROM a)",
            "extract(month FROM a)",
            "CAST(a + INTERVAL '5' HOUR AS DATE)",
            "a + INTERVAL '1' MONTH",
            "date_trunc('month', a)",
            "DATE '2030-01-01' - CAST(a AS DATE)",
            "floor(extract(epoch FROM a) / 86400)");
    private static final List<String> OF_NUMBERS = List.of(
            "a + 1000",
            "a - 7",
            "a * 3",
            "a * -2",
            "5 - a",
            "a / 2",
            "CAST(a AS BIGINT) + 1",
            "CAST(a AS DECIMAL(20,0))",
            "CAST(a AS DECIMAL(30,2))",
            "CAST(a AS INTEGER)",
            "round(a, -1)",
            "CASE WHEN b > 0 THEN a WHEN b IS NULL THEN 1 END",
            "a > 0 AND a <= 200 AND b IS NOT NULL",
            "a < 1 AND a = b");
    private static final List<String> NEAR_TIMES = List.of(
            "2026-01-30 12:00",
            "2026-01-31 06:00",
            "2026-01-31 13:00",
            "2026-02-01 00:00",
            "9990-01-01 00:00",
            "10000-01-01 00:00",
            "0900-01-01 00:00",
            "0005-01-01 00:00 BC",
            "0007-01-01 00:00 BC");
    private static final int PARTITIONS = 5;

    private final Random random = new Random(1);

    @Test
    void everyRowThatAStepGivesIsInTheBoxThatItGives() {
        for (Type type : RangesTest.TYPES) {
            List<String> own = type.isNumber() ? OF_NUMBERS : type.equals(Type.TEXT) ? List.of() : OF_TIMES;
            for (String sql : Stream.concat(RangesTest.expressions(type).stream(), own.stream())
                    .toList()) {
                Expression expression = RangesTest.bind(sql, type);
                for (int trial = 0; trial < 200; trial++) {
                    check(sql, expression, type);
                }
            }
        }
    }

    @Test
    void aHashIsFollowedThroughWhatKeepsIntegersApart() {
        for (String sql :
                List.of("a + 1000", "a * 3", "CAST(a AS INTEGER) - 1", "CAST(a AS TEXT)", "CAST(a AS DECIMAL(20,0))")) {
            Box projected = RowSteps.projected(
                    boxOf(List.of(List.of(1L, 1L), List.of(40L, 1L)), Type.BIGINT),
                    List.of(RangesTest.bind(sql, Type.BIGINT)));
            assertThat(projected.hashes()).as(sql).hasSize(1);
        }
    }

    @Test
    void aLongChainOfFunctionsIsNotUndone() {
        Box projected = RowSteps.projected(
                boxOf(List.of(List.of(1L, 1L)), Type.BIGINT),
                List.of(RangesTest.bind("a" + " + 2 - 1".repeat(4), Type.BIGINT)));
        assertThat(projected.hashes().size()).isZero();
    }

    @Test
    void wideBoxesAreKeptFew() {
        Frontier wide = Frontier.of(
                LongStream.range(0, 1000).mapToObj(value -> new Box(Collections.nCopies(300, Range.exactly(value)))));
        assertThat(wide.simplified().stream().count()).isEqualTo(2);
        assertThat(wide.capped().stream().count()).isEqualTo(16);
        assertThat(wide.capped().covers(wide)).isTrue();
    }

    @Test
    void aCancelStopsTheWorkOnAFrontier() {
        Runnable work = () -> Frontier.UNKNOWN.map(box -> box);
        assertThatThrownBy(() -> Cancellation.run(Cancellation.when(() -> true), work))
                .isInstanceOf(SqlException.class);
    }

    @Test
    void partitionsOfUnlikeCountsMeetOnlyWhereTheirHashesDo() {
        List<Expression> key = List.of(new Reference(0, Type.BIGINT));
        for (int count : List.of(2, 4, 7, 800)) {
            for (long value = 0; value < 300; value++) {
                Box own = Box.ANY.narrowed(hashed(key, PARTITIONS, RowHash.partition(RowHash.of(value), PARTITIONS)));
                int partition = RowHash.partition(RowHash.of(value), count);
                assertThat(isIn(own.narrowed(hashed(key, count, partition)), List.of(value), List.of(Type.BIGINT)))
                        .isTrue();
            }
        }
        assertThat(Box.ANY
                        .narrowed(hashed(key, 4, 1))
                        .narrowed(hashed(key, 8, 1))
                        .isEmpty())
                .isTrue();
    }

    private void check(String sql, Expression expression, Type type) {
        List<List<Object>> rows = Stream.generate(() -> Arrays.asList(value(type), value(type)))
                .limit(1 + random.nextInt(3))
                .toList();
        Box box = boxOf(rows, type);
        Box projected = RowSteps.projected(box, List.of(expression));
        List<Type> types = List.of(type, type);
        for (List<Object> row : rows) {
            String story = "%s of %s among %s".formatted(sql, row, rows);
            Object result;
            try {
                result = Evaluator.of(expression)
                        .evaluate(Batch.ofRows(types, List.of(row)))
                        .get(0);
            } catch (SqlException _) {
                continue;
            }
            assertThat(isIn(projected, Arrays.asList(result), List.of(expression.type())))
                    .as(story)
                    .isTrue();
            if (expression.type().equals(Type.BOOLEAN) && Objects.equals(result, 1L)) {
                assertThat(isIn(RowSteps.filtered(box, expression), row, types))
                        .as(story)
                        .isTrue();
            }
        }
        // A union may bring any value at all, on which the test of a hash must not fail.
        for (String text : RangesTest.VALUES.getOrDefault(expression.type(), List.of())) {
            Batch stranger = Batch.ofRows(
                    List.of(expression.type()), List.of(List.of(ValueText.parse(expression.type(), text))));
            projected.hashes().forEach(hash -> Evaluator.of(hash.test()).evaluate(stranger));
        }
    }

    private Object value(Type type) {
        List<String> texts =
                type.equals(Type.TIMESTAMP) && random.nextInt(4) > 0 ? NEAR_TIMES : RangesTest.VALUES.get(type);
        return random.nextInt(8) == 0 ? null : ValueText.parse(type, texts.get(random.nextInt(texts.size())));
    }

    /** As a scan would make it, if the first column were the partition key and each row a segment. */
    private static Box boxOf(List<List<Object>> rows, Type type) {
        return rows.stream()
                .map(row -> {
                    long hash = RowHash.of(List.of(Vector.of(type, row.subList(0, 1))), 1)[0];
                    return new Box(row.stream().map(Range::exactly).toList())
                            .narrowed(hashed(
                                    List.of(new Reference(0, type)), PARTITIONS, RowHash.partition(hash, PARTITIONS)));
                })
                .reduce(Box::hull)
                .orElseThrow();
    }

    private static InPartitions hashed(List<Expression> key, int count, int partition) {
        BitSet only = new BitSet();
        only.set(partition);
        return new InPartitions(key, count, only);
    }

    static boolean isIn(Box box, List<Object> row, List<Type> types) {
        List<Expression> columns = IntStream.range(0, types.size())
                .<Expression>mapToObj(column -> new Reference(column, types.get(column)))
                .toList();
        return !box.isEmpty()
                && Evaluator.of(box.excludes(columns)).select(Batch.ofRows(types, List.of(row)), new int[1]) == 0;
    }
}
