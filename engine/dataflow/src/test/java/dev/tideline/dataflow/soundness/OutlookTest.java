package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.outlook.Outlook;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The bounds that people are shown hold of the answer and never widen: in every order, under faults, on hostile values. */
class OutlookTest {
    private static final int SEEDS = Integer.getInteger("tideline.outlooks", 4);

    /** A type, and then its values. A segment holds a stretch of them. */
    private static final List<String> VALUES = List.of(
            "DOUBLE PRECISION: -Infinity -1.7e308 -1e16 -0.1 -0.0 0.0 5e-324 0.3 1e16 1.7e308 Infinity NaN",
            "DOUBLE PRECISION: -1e16 -9.3 -0.3 -0.1 0 0.1 0.2 0.7 1 3 1e16",
            "REAL: -16777216 -0.3 -0.1 0.1 0.2 1 3 16777216 3e38",
            "BIGINT: -9223372036854775807 -9 -1 0 1 2 7 9223372036854775807",
            "INTEGER: -9 -7 -3 -1 0 1 3 7 9",
            "DECIMAL(9,2): 0 0.01 0.07 3 9.5 80 700",
            "DECIMAL(38,2): -600000000000000000000000000000000000 -7 -0.01 0.01 9.5 600000000000000000000000000000000000");

    /** Each begins with how many of its first columns tell its rows apart. */
    private static final List<String> QUERIES = List.of(
            "0 SELECT count(*), count(v), sum(v), avg(v), min(v), max(v) FROM t",
            "0 SELECT count(*), sum(v), avg(v), max(v), bool_and(v > 0) FROM t WHERE k <> 1 AND v < 5",
            "0 SELECT count(*) + 1, sum(v) FILTER (WHERE k = 7), round(avg(v)), max(v) / 2 FROM t",
            "1 SELECT k, count(*), sum(v), avg(v), min(v), max(v) FROM t GROUP BY k",
            "1 SELECT v, count(*), sum(k) FROM t GROUP BY v",
            "1 SELECT day, count(v), sum(v) FROM t GROUP BY day ORDER BY day DESC",
            "1 SELECT k, max(v) FROM t GROUP BY k",
            "1 SELECT k, sum(v) FROM t GROUP BY k HAVING count(*) BETWEEN 3 AND 6",
            "1 SELECT k, sum(v) AS total FROM t GROUP BY k ORDER BY total DESC NULLS LAST, k LIMIT 2",
            "1 SELECT k, count(*) FROM t GROUP BY k ORDER BY min(v), k LIMIT 2 OFFSET 1",
            "1 SELECT id, v FROM t ORDER BY v DESC, id LIMIT 8",
            "1 SELECT id, v FROM t WHERE k > 0 ORDER BY v, id LIMIT 5",
            "1 SELECT region, count(*), max(v) FROM t JOIN d USING (k) GROUP BY region",
            "1 SELECT region, sum(n), min(least) FROM (SELECT k, count(*) AS n, min(v) AS least FROM t GROUP BY k) g"
                    + " JOIN d USING (k) GROUP BY region",
            "1 SELECT region, sum(n), sum(total), max(n) FROM (SELECT k, count(*) AS n, sum(v) AS total FROM t GROUP BY k) g"
                    + " JOIN d USING (k) GROUP BY region",
            "1 SELECT region, sum(total) FROM (SELECT k, count(v) AS n, sum(v) AS total FROM t GROUP BY k) g"
                    + " JOIN d ON d.k = g.k AND n > d.k GROUP BY region",
            "1 SELECT region, sum(total) FROM (SELECT k, sum(v) AS total FROM t GROUP BY k) g JOIN d USING (k) GROUP BY region",
            "0 SELECT count(DISTINCT v) FROM t",
            "0 SELECT count(*), sum(v) FROM t LEFT JOIN d ON d.k = t.k AND region = 'north'",
            "0 SELECT count(*), sum(v) FROM (SELECT v FROM t UNION ALL SELECT v FROM t WHERE k = 2) u",
            "0 SELECT max(n), count(*) FROM (SELECT k, count(v) AS n FROM t GROUP BY k) g");

    /** As well as the usual: joins that are broadcast, and pieces too large to be sent whole. */
    private static final List<Sizes> LAYOUTS = Stream.concat(
                    Arrival.LAYOUTS.stream(),
                    Stream.of(
                            new Sizes(20, 1000, 1000, 1000, 0, 1000, 20, 1 << 20, Memory.USUAL),
                            Sizes.USUAL.with(new Memory(1, 1 << 20, 1 << 20, 1 << 20))))
            .toList();

    static Stream<Arguments> queries() {
        return QUERIES.stream().map(query -> Arguments.of(query.substring(2), query.charAt(0) - '0'));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void boundsHoldAndNarrow(String sql, int keys) {
        long narrowed = IntStream.range(0, SEEDS * VALUES.size())
                .parallel()
                .filter(seed -> narrows(sql, keys, seed))
                .count();
        assertThat(narrowed).isPositive();
    }

    @Test
    void soDoThoseOfRandomPlans() {
        checkRandomPlans(150 * SEEDS, (dataset, _) -> dataset, 5L * SEEDS);
    }

    @Test
    void andThoseOverFreshSegments() {
        checkRandomPlans(50 * SEEDS, Dataset::withFreshSegments, SEEDS);
    }

    @Test
    void andThoseAmongDeletedRows() {
        checkRandomPlans(50 * SEEDS, Dataset::withDeletedRows, SEEDS);
    }

    private static void checkRandomPlans(int seeds, BiFunction<Dataset, Random, Dataset> layout, long fewestNarrowed) {
        long narrowed = IntStream.range(0, seeds)
                .parallel()
                .filter(seed -> {
                    Random random = new Random(seed);
                    RandomTables tables = new RandomTables(random);
                    Dataset dataset = layout.apply(tables.dataset, random);
                    Snapshot snapshot = RandomTables.snapshot(dataset);
                    RandomPlans plans = new RandomPlans(random, tables);
                    Plan plan = switch (seed % 5) {
                        case 0 -> plans.groupedScan();
                        case 1 -> plans.sortedGroups();
                        case 2 -> plans.sortedCombination();
                        case 3 -> plans.groupedCombination();
                        default -> plans.plan(1 + random.nextInt(3));
                    };
                    Certificate certificate = Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
                    WatchedRun run = WatchedRun.of(
                            certificate,
                            dataset,
                            snapshot,
                            ArrivalOrdersTest.ORDERS.get(random.nextInt(6)),
                            LAYOUTS.get(random.nextInt(LAYOUTS.size())),
                            seed);
                    run.check(-1, RewritesTest.story(seed, certificate));
                    return run.narrowed();
                })
                .count();
        assertThat(narrowed).isGreaterThan(fewestNarrowed);
    }

    /** Sound bounds could still be useless. These are the best that the counts and zone maps allow. */
    @Test
    void boundsAreAsTightAsTheStatistics() {
        Table table = table(1, "t (v INTEGER)", 3);
        Dataset dataset = new Dataset();
        dataset.addSegment(table, 0, List.of(List.of(10L), List.of(20L)));
        dataset.addSegment(table, 1, List.of(List.of(30L)));
        dataset.addSegment(table, 2, List.of(List.of(-5L), List.of(1L), List.of(40L)));
        Snapshot snapshot = dataset.place(segment -> List.of(segment.partition() + 1));
        Certificate totals =
                certify("SELECT count(*), sum(v), max(v), count(*) FILTER (WHERE v > 0) FROM t", dataset, snapshot);
        assertThat(WatchedRun.of(totals, dataset, snapshot, List.of(1, 2, 3), Sizes.USUAL, 1)
                        .outlooks())
                .flatMap(Outlook::rows)
                .map(Outlook.Row::values)
                .contains(List.of(between(6, 6), between(45, 180), between(30, 40), between(3, 6)));
    }

    /** While thousands of splits are left, pages stand for their segments. A large segment is several splits. */
    @Test
    void boundsHoldOfPagesAndOfPartsOfSegments() {
        Table table = table(1, "t (v INTEGER)", 3);
        Dataset dataset = new Dataset();
        for (long segment = 0; segment < 4500; segment++) {
            dataset.addSegment(table, (int) segment % 3, List.of(List.of(segment - 100), List.of(segment % 7)));
        }
        dataset.addSegment(
                table,
                2,
                LongStream.range(0, 150_000).mapToObj(row -> List.of(row % 9)).toList());
        Snapshot snapshot = dataset.place(segment -> List.of(segment.partition() + 1));
        Certificate totals = certify("SELECT count(*), sum(v), min(v) FROM t", dataset, snapshot);
        WatchedRun run = WatchedRun.of(totals, dataset, snapshot, List.of(3, 1, 2), Sizes.USUAL, 1);
        assertThat(run.client().isFinal()).isTrue();
        run.check(0, () -> "");
        assertThat(run.narrowed()).isTrue();
        assertThat(run.outlooks())
                .flatMap(Outlook::rows)
                .allMatch(row -> row.values().getFirst().isExact());
    }

    private static Range between(long low, long high) {
        return new Range(low, high, true, false, false);
    }

    private static boolean narrows(String sql, int keys, int seed) {
        Random random = new Random(seed);
        Dataset dataset = fill(VALUES.get(seed % VALUES.size()).split(": "), random);
        // A second replica lets a paused node's work be hedged. The small table is always at hand.
        boolean hedged = seed % 4 == 3;
        Snapshot snapshot = dataset.place(segment -> segment.statistics().size() == 2
                ? List.of(4)
                : hedged
                        ? List.of(segment.partition() + 1, (segment.partition() + 1) % 3 + 1)
                        : List.of(segment.partition() + 1));
        Certificate certificate = certify(sql, dataset, snapshot);
        boolean narrowed = false;
        for (List<Integer> order : ArrivalOrdersTest.ORDERS) {
            Sizes sizes = LAYOUTS.get(random.nextInt(LAYOUTS.size()));
            WatchedRun run = WatchedRun.of(certificate, dataset, snapshot, order, sizes, random.nextLong());
            if (!run.client().isFinal()) {
                assertThat(run.client().error().state().code()).isEqualTo("22003");
            }
            run.check(keys, RewritesTest.story(seed, certificate));
            narrowed |= run.narrowed();
        }
        return narrowed;
    }

    private static Dataset fill(String[] typeAndValues, Random random) {
        Table table = table(1, "t (id BIGINT, k BIGINT, day BIGINT, v " + typeAndValues[0] + ")", 3);
        String[] values = typeAndValues[1].split(" ");
        Dataset dataset = new Dataset();
        long id = 0;
        for (long segment = 0; segment < 6; segment++) {
            List<List<Object>> rows = new ArrayList<>();
            int from = random.nextInt(values.length);
            int nullsInTen = List.of(0, 0, 0, 2, 2, 10).get(random.nextInt(6));
            for (int count = 1 + random.nextInt(5); count > 0; count--) {
                String text = values[Math.min(values.length - 1, from + random.nextInt(3))];
                Object value = ValueText.parse(table.columns().getLast().type(), text);
                Long key = random.nextInt(20) == 0 ? null : random.nextLong(4);
                rows.add(Arrays.asList(id++, key, segment % 4, random.nextInt(10) < nullsInTen ? null : value));
            }
            dataset.addSegment(table, (int) segment / 2, rows);
        }
        dataset.addSegment(
                table(2, "d (k BIGINT, region TEXT)", 1),
                0,
                List.of(List.of(0L, "north"), List.of(1L, "north"), List.of(1L, "south"), List.of(2L, "east")));
        return dataset;
    }

    private static Table table(int id, String definition, int partitions) {
        Statement.CreateTable create = (Statement.CreateTable) Statements.parse("CREATE TABLE " + definition);
        return new Table(id, definition.split(" ")[0], create.columns(), List.of(), partitions);
    }

    private static Certificate certify(String sql, Dataset dataset, Snapshot snapshot) {
        Planner.Context context = new Planner.Context(dataset::table, List.of(), Instant.EPOCH);
        Plan plan = new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context);
        return Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
    }
}
