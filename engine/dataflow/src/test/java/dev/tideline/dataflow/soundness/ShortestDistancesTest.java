package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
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
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Distances that leave before the fixpoint, on random graphs in every order, against the same query behind barriers. */
class ShortestDistancesTest {
    private static final int SEEDS = Integer.getInteger("tideline.graphs", 6);
    private static final int PLACES = 14;
    private static final Sizes GATHERED = Sizes.USUAL;
    private static final Sizes IN_WAVES = Arrival.LAYOUTS.getLast();

    private static final List<String> WEIGHTS = List.of(
            "BIGINT: 0 1 1 2 3 5 9", "DECIMAL(30,2): 0.01 0.5 1 2.25 7", "DOUBLE PRECISION: -0.0 0 0.1 0.2 0.3 1 7");

    private static final String BEST =
            "WITH RECURSIVE r(n, d) USING KEY (n, min(d)) AS (%s UNION %s) SELECT n, d FROM r";
    private static final String SEED = "SELECT CAST(0 AS BIGINT), CAST(0 AS <type>)";
    private static final String HOP = "SELECT dst, CAST(d + w AS <type>) FROM r JOIN legs ON src = n";
    private static final String SHORTEST = BEST.formatted(SEED, HOP);

    private static final List<String> QUERIES = List.of(
            SHORTEST,
            SHORTEST + " WHERE n % 2 = 0",
            BEST.formatted("SELECT dst, w FROM legs WHERE src < 2", HOP),
            BEST.formatted(SEED, "SELECT src, CAST(w + d AS <type>) FROM legs JOIN r ON dst = n WHERE w < 8"),
            BEST.formatted(
                    SEED,
                    "SELECT b, CAST(d + w + 1 AS <type>) FROM r"
                            + " JOIN (SELECT src AS a, dst AS b, w FROM legs UNION ALL SELECT dst, src, w FROM legs) e ON a = n"),
            "WITH RECURSIVE r(n, d) AS (SELECT CAST(0 AS BIGINT), 0 UNION SELECT dst, d + 1 FROM r JOIN legs ON src = n WHERE d < 5)"
                    + " SELECT n, min(d) FROM r GROUP BY n");

    static Stream<Arguments> queries() {
        return QUERIES.stream().flatMap(sql -> Stream.of(Arguments.of(sql, GATHERED), Arguments.of(sql, IN_WAVES)));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void distancesLeaveEarlyAndAreRight(String sql, Sizes sizes) {
        List<Arrival> runs =
                WEIGHTS.stream().flatMap(weights -> runs(sql, weights, sizes)).toList();
        assertThat(runs).anyMatch(run -> !run.early().isEmpty());
    }

    @Test
    void mostOfAGraphLeavesIfTheLatePartitionIsFarAway() {
        for (Sizes sizes : List.of(GATHERED, IN_WAVES)) {
            assertThat(runs(SHORTEST, WEIGHTS.getFirst(), sizes))
                    .anyMatch(run -> run.early().size() > 3
                            && run.early().size() < run.client().rows().size());
        }
    }

    /** No watermark is known of these steps while edges are missing. */
    @Test
    void otherStepsAreRightToo() {
        for (Sizes sizes : List.of(GATHERED, IN_WAVES)) {
            for (String step : List.of(
                    "SELECT b.dst, d + a.w + b.w FROM r JOIN legs a ON a.src = n JOIN legs b ON b.src = a.dst",
                    HOP + " WHERE NOT EXISTS (SELECT 1 FROM legs x WHERE x.dst = n AND x.w = 9)")) {
                assertThat(runs(BEST.formatted(SEED, step), WEIGHTS.getFirst(), sizes))
                        .isNotEmpty();
            }
        }
    }

    /** Edges lead only upwards, so that no cycle is negative. */
    @Test
    void oneNegativeOrUnorderedWeightHoldsEveryDistance() {
        for (String weights :
                List.of("BIGINT: -1 1 2", "DOUBLE PRECISION: NaN 1 2", "DOUBLE PRECISION: -Infinity 1 2")) {
            assertThat(runs(BEST.formatted(SEED, HOP + " WHERE dst > src"), weights, GATHERED))
                    .allMatch(run -> run.early().isEmpty());
        }
    }

    @Test
    void aMoveToRoundsRepeatsNoDistance() {
        List<Arrival> moved = IntStream.of(1 << 10, 1 << 11, 1 << 12, 1 << 13)
                .mapToObj(bytes -> new Memory(1 << 20, 1 << 20, 1 << 20, bytes))
                .flatMap(memory -> Stream.of(GATHERED.with(memory), IN_WAVES.with(memory)))
                .flatMap(sizes -> runs(SHORTEST, WEIGHTS.getFirst(), sizes))
                .filter(run -> run.client().tactics().contains(Tactic.ROUNDS))
                .toList();
        assertThat(moved).anyMatch(run -> !run.early().isEmpty());
    }

    /** Each has been checked. */
    private static Stream<Arrival> runs(String template, String weights, Sizes sizes) {
        String[] typeAndValues = weights.split(": ");
        String sql = template.replace("<type>", typeAndValues[0]);
        return IntStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    Dataset dataset = graph(typeAndValues, new Random(seed));
                    Snapshot snapshot = dataset.place(segment -> List.of(segment.partition() + 1));
                    Planner.Context context = new Planner.Context(dataset::table, List.of(), Instant.EPOCH);
                    Plan plan = Rewriter.rewrite(
                            new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context),
                            snapshot);
                    Certificate certificate = Certifier.certify(plan, snapshot, false);
                    assertThat(certificate.reason()).doesNotContain("rejected");
                    Arrival reference = Arrival.of(
                            Certifier.certify(plan, snapshot, true), dataset, snapshot, List.of(1), GATHERED, seed);
                    return ArrivalOrdersTest.ORDERS.stream().map(order -> {
                        Arrival run = Arrival.of(certificate, dataset, snapshot, order, sizes, seed);
                        assertThat(run.client().isFinal()).isTrue();
                        assertThat(run.client().rows())
                                .as(RewritesTest.story(seed, certificate))
                                .containsExactlyInAnyOrderElementsOf(
                                        reference.client().rows());
                        return run;
                    });
                })
                .toList()
                .stream();
    }

    /** Most edges join near neighbours, so that a partition can be far from the start. Every weight is used. */
    private static Dataset graph(String[] typeAndValues, Random random) {
        Statement.CreateTable create = (Statement.CreateTable)
                Statements.parse("CREATE TABLE legs (src BIGINT, dst BIGINT, w " + typeAndValues[0] + ")");
        Table table = new Table(1, "legs", create.columns(), random.nextInt(4) == 0 ? List.of() : List.of(0), 3);
        String[] weights = typeAndValues[1].split(" ");
        Dataset dataset = new Dataset();
        for (int load = 0; load < 3; load++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int edge = 0; edge < PLACES; edge++) {
                long from = random.nextLong(PLACES / 3 + 1) + (long) load * PLACES / 3;
                long to = random.nextInt(4) == 0 ? random.nextLong(PLACES) : from + 1 + random.nextInt(2);
                String weight = edge < weights.length || random.nextInt(8) > 0 ? weights[edge % weights.length] : null;
                rows.add(Arrays.asList(
                        from,
                        random.nextInt(30) == 0 ? null : to,
                        weight == null
                                ? null
                                : ValueText.parse(table.columns().getLast().type(), weight)));
            }
            if (table.partitionKey().isEmpty()) {
                dataset.addSegment(table, load, rows);
            } else {
                dataset.load(table, rows);
            }
        }
        return dataset;
    }
}
