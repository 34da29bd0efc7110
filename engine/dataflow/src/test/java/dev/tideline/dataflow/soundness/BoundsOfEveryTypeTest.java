package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every rule that rests on segments' bounds, on each way of holding a value, against the same query behind barriers. */
class BoundsOfEveryTypeTest {
    private static final int SEEDS = 12;

    /** Each type's values, rising. A partition holds a stretch of them. */
    private static final Map<String, String> VALUES = Map.of(
            "DOUBLE PRECISION", "-Infinity -1e16 -0.1 -0.0 0.0 0.3 1e16 Infinity NaN",
            "TEXT", "A Z a aa ab z é \uFFFD \uD83D\uDE00",
            "DECIMAL(38,2)", "-99999999999999999999.5 -7 -0.01 0 0.01 3 9.5 80 99999999999999999999.5",
            "DECIMAL(9,2)", "-3.25 -1 -0.01 0 0.01 3 9.5 80 700");

    static Stream<Arguments> queries() {
        Stream<Arguments> onAnyType = new TreeMap<>(VALUES)
                .entrySet().stream()
                        .flatMap(type -> Stream.of(
                                        "SELECT v, count(*), sum(k) FROM t GROUP BY v",
                                        "SELECT v, count(DISTINCT k) FROM t GROUP BY v",
                                        "SELECT k % 3, min(v) FROM t GROUP BY 1",
                                        "SELECT k % 3, max(v) FROM t GROUP BY 1",
                                        "SELECT v, k, rank() OVER (PARTITION BY v ORDER BY k) FROM t",
                                        "SELECT v, k FROM t ORDER BY v, k",
                                        "SELECT v, count(*) FROM t GROUP BY v ORDER BY v",
                                        "SELECT sum(k) + 1, k, v FROM t GROUP BY v, k ORDER BY v DESC NULLS LAST, k",
                                        "SELECT v, k FROM t ORDER BY v DESC NULLS LAST, k LIMIT 9")
                                .map(sql -> Arguments.of(type.getKey(), type.getValue(), sql)));
        Stream<Arguments> onSums = Stream.of("INTEGER", "DOUBLE PRECISION", "DECIMAL(9,2)", "DECIMAL(30,2)")
                .flatMap(type -> {
                    String values =
                            type.equals("INTEGER") ? "-9 -7 -3 -1 0 1 3 7 9" : "-9.3 -7.1 -0.3 -0.1 0 0.1 0.2 7.1 9.3";
                    return Stream.of("sum(v) > 0", "sum(v) <= 0 AND count(*) > 1", "max(v) - min(v) > 0.2")
                            .map(condition ->
                                    Arguments.of(type, values, "SELECT k % 3 FROM t GROUP BY 1 HAVING " + condition));
                });
        return Stream.of(onAnyType, onSums, onTimes(), onThresholds()).flatMap(queries -> queries);
    }

    /** The times lie either side of midnight, of a shifted midnight, and of the ends of months and years. */
    private static Stream<Arguments> onTimes() {
        String times = "1969-12-31T18:59:59.999999 1969-12-31T19:00 1970-01-01T00:00 1999-12-31T23:59:59.999999"
                + " 2000-01-01T00:00 2024-02-29T19:00 2024-03-01T04:59 2025-10-01T00:00 2026-09-30T23:00";
        return Stream.of(
                        "SELECT CAST(v + INTERVAL '5' HOUR AS DATE), count(*) FROM t GROUP BY 1",
                        "SELECT CAST(v AS DATE) - 1, sum(k) FROM t GROUP BY 1 ORDER BY 1",
                        "SELECT extract(year FROM v), count(DISTINCT k) FROM t GROUP BY 1",
                        "SELECT to_char(v - INTERVAL '5' HOUR, 'YYYY-MM-DD'), count(*) FROM t GROUP BY 1",
                        "SELECT to_char(v, 'YYYY-MM'), count(*) FROM t GROUP BY 1 ORDER BY 1 DESC NULLS LAST",
                        "SELECT v, count(*) OVER (PARTITION BY to_char(v, 'YYYY')) FROM t")
                .map(sql -> Arguments.of("TIMESTAMP", times, sql));
    }

    private static Stream<Arguments> onThresholds() {
        return Stream.of("DOUBLE PRECISION", "DECIMAL(9,2)")
                .flatMap(type -> Stream.of(
                                "GROUP BY k HAVING round(max(v)) >= 0",
                                "GROUP BY k HAVING 32 + 1.8 * max(v) > 32 OR floor(min(v) / 2) < 0",
                                "GROUP BY k HAVING coalesce(max(v), -1) >= 0 AND count(*) / -2 <= -1",
                                "GROUP BY k HAVING greatest(max(v), -1) >= 0 OR least(min(v), 1) < -1",
                                "GROUP BY k HAVING count(DISTINCT v) > 1 OR count(DISTINCT v > 0) > 1",
                                "HAVING count(DISTINCT v) + count(DISTINCT k) > 3",
                                "HAVING count(*) / 10.0 >= 0.3 AND ceil(max(v)) >= 0")
                        .map(rest -> Arguments.of(
                                type,
                                VALUES.get(type),
                                (rest.startsWith("GROUP") ? "SELECT k FROM t " : "SELECT 1 FROM t ") + rest)));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void rowsLeaveEarlyAndAreRight(String type, String values, String sql) {
        Statement.CreateTable create =
                (Statement.CreateTable) Statements.parse("CREATE TABLE t (k BIGINT, v " + type + ")");
        Table table = new Table(1, "t", create.columns(), List.of(), 3);
        // The second layout merges on reducers. Distinct counts and sorted groups leave early only from the gateway.
        for (Sizes sizes : Arrival.LAYOUTS.subList(0, sql.matches(".*(DISTINCT|GROUP BY.*ORDER BY).*") ? 1 : 2)) {
            long early = IntStream.range(0, SEEDS)
                    .parallel()
                    .filter(seed -> leavesEarly(sql, fill(table, values.split(" "), new Random(seed)), sizes, seed))
                    .count();
            assertThat(early).isGreaterThan(SEEDS / 3);
        }
    }

    private static Dataset fill(Table table, String[] values, Random random) {
        Dataset dataset = new Dataset();
        for (int segment = 0; segment < 6; segment++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int count = 1 + random.nextInt(5); count > 0; count--) {
                Object value = ValueText.parse(table.columns().getLast().type(), values[segment + random.nextInt(4)]);
                rows.add(Arrays.asList(random.nextLong(3), random.nextInt(12) == 0 ? null : value));
            }
            dataset.addSegment(table, segment / 2, rows);
        }
        return dataset;
    }

    private static boolean leavesEarly(String sql, Dataset dataset, Sizes sizes, int seed) {
        Snapshot snapshot = dataset.place(segment -> List.of(segment.partition() + 1));
        Planner.Context context = new Planner.Context(dataset::table, List.of(), Instant.EPOCH);
        Plan plan = Rewriter.rewrite(
                new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context), snapshot);
        Certificate certificate = Certifier.certify(plan, snapshot, false);
        List<String> answer = rows(
                sql, Arrival.of(Certifier.certify(plan, snapshot, true), dataset, snapshot, List.of(1), sizes, seed));
        boolean early = false;
        for (List<Integer> order : ArrivalOrdersTest.ORDERS) {
            Arrival arrival = Arrival.of(certificate, dataset, snapshot, order, sizes, seed);
            assertThat(rows(sql, arrival))
                    .as(RewritesTest.story(seed, certificate))
                    .isEqualTo(answer);
            early |= !arrival.early().isEmpty();
        }
        return early;
    }

    /** The two zeros are one value, so either may stand for both. */
    private static List<String> rows(String sql, Arrival arrival) {
        assertThat(arrival.client().error()).isNull();
        assertThat(arrival.client().isFinal()).isTrue();
        Stream<String> rows =
                arrival.client().rows().stream().map(row -> row.toString().replace("-0.0", "0.0"));
        return (sql.matches(".*FROM t .*ORDER BY.*") ? rows : rows.sorted()).toList();
    }
}
