package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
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
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that have not yet been dealt into partitions change no answer, and no step has to leave its partition for them. */
class FreshSegmentsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 600);
    private static final int PARTITIONS = 5;
    private static final String JOIN = "SELECT b.x, count(*) FROM a JOIN b ON a.x = b.x GROUP BY b.x";

    private record WithFresh(Subject settled, Dataset dataset) implements Subject {
        @Override
        public Certificate certify(String sql, Snapshot snapshot, boolean allBarriers) {
            return settled.certify(sql, snapshot, allBarriers);
        }

        @Override
        public List<List<Object>> answer(String sql) {
            return settled.answer(sql);
        }

        @Override
        public boolean isOrdered(String sql) {
            return settled.isOrdered(sql);
        }
    }

    @Test
    void faultsNeverChangeAnAnswer() {
        List<String> queries = Stream.of(
                        Workload.withAwkward(), Workload.WITHIN_PARTITIONS, Workload.CHATTY, RangedStepsTest.QUERIES)
                .flatMap(List::stream)
                .toList();
        play(List.of(new Workload(1, 7), new Workload(2, 24)), queries, SEEDS, scenario -> scenario);
    }

    @Test
    void norDoDeletedRows() {
        List<Workload> subjects = List.of(new Workload(1, 7), new Workload(2, 24));
        List<String> queries = Stream.of(Workload.withAwkward(), Workload.WITHIN_PARTITIONS, RangedStepsTest.QUERIES)
                .flatMap(List::stream)
                .toList();
        play(
                subjects,
                queries,
                SEEDS / 4,
                scenario -> scenario,
                (dataset, random) -> dataset.withFreshSegments(random).withDeletedRows(random));
        play(
                KeyedRows.all(List.of("a", "b", "c"), KeyedRows.QUERIES),
                KeyedRows.QUERIES,
                SEEDS / 4,
                scenario -> scenario,
                (dataset, random) -> dataset.withFreshSegments(random).withDeletedRows(random));
    }

    @Test
    void norThatOfAStepByTheKey() {
        List<String> queries = Stream.concat(KeyedRows.QUERIES.stream(), KeyedRows.OVER_JOINS.stream())
                .toList();
        play(KeyedRows.all(List.of("a", "b", "c"), queries), queries, SEEDS, scenario -> scenario);
    }

    @Test
    void norTheRowsThatWorkersStore() {
        play(List.of(new Workload(1, 7)), Workload.all(), SEEDS / 4, Scenario::storing);
    }

    @Test
    void aJoinAndAGroupingStillTakeOneTaskForEachPartition() {
        Client client = trial().run(JOIN);
        assertThat(client.rows()).hasSize(400).contains(List.of(0L, 1L), List.of(399L, 1L));
        assertThat(client.counts().tasks()).isEqualTo(PARTITIONS);
    }

    @ParameterizedTest
    @ValueSource(strings = {JOIN, "SELECT x, count(*) FROM b GROUP BY x"})
    void otherPartitionsRowsLeaveWhileOneIsHeldBack(String sql) {
        Trial trial = trial();
        trial.cluster.node(1).pause(10 * SECOND);
        Client client = trial.start(sql, QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 5 * SECOND);
        assertThat(client.rows()).hasSizeBetween(250, 399).anyMatch(row -> (Long) row.getFirst() >= 300);
        assertThat(trial.cluster.runUntil(client::isFinal, 20 * SECOND)).isTrue();
        assertThat(client.rows()).hasSize(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {JOIN, "SELECT sum(x) FROM b", "SELECT x FROM b WHERE x = 399"})
    void anUnreachableOneIsAnErrorThatNamesPartitions(String sql) {
        Trial trial = trial();
        trial.cluster.node(1 + PARTITIONS).crash();
        Client client = trial.run(sql);
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(client.error().getMessage())
                .containsPattern("Table [ab], partition_id [0-4][,:]")
                .contains("fresh segments");
        assertThat(client.rows()).isEmpty();
    }

    /** One of two neighbouring segments is lent in slices, whose rows have other numbers. */
    @Test
    void aDeleteByTheKeyNamesEachRowByItsPlaceInTheWholeSegment() {
        Trial trial = trial(300, 400);
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Correct) Statements.parse("DELETE FROM b USING a WHERE a.x = b.x AND b.x >= 300"),
                        new Planner.Context(trial.dataset::table, List.of(), Instant.EPOCH));
        Certificate certificate = Certifier.certify(Rewriter.rewrite(plan, trial.snapshot()), trial.snapshot(), false);
        Client client = new Client(trial.cluster, 0, certificate, QueryOptions.DEFAULT, SECOND / 1000);
        assertThat(trial.cluster.runUntil(client::isFinal, 60 * SECOND)).isTrue();

        assertThat(client.rows().stream().map(row -> row.subList(0, 2)))
                .containsExactlyInAnyOrderElementsOf(trial.snapshot().tables().get("b").segments(Segment.FRESH).stream()
                        .flatMap(
                                segment -> LongStream.range(0, 100).mapToObj(row -> List.<Object>of(segment.id(), row)))
                        .toList());
    }

    @Test
    void oneThatStatisticsRuleOutIsNotNeeded() {
        Trial trial = trial();
        trial.cluster.node(1 + PARTITIONS).crash();
        assertThat(trial.answer("SELECT count(*) FROM b WHERE x < 300")).containsExactly(List.of(300L));
    }

    /** Partition p is on node p + 1 alone. The numbers from 300 up in b are fresh, and on one more node. */
    private static Trial trial() {
        return trial(300);
    }

    /** With a fresh segment of a hundred numbers from each of these on. */
    private static Trial trial(long... firsts) {
        Trial trial = new Trial().table("a", 1000, PARTITIONS).table("b", 300, PARTITIONS);
        Table b = trial.dataset.table("b").orElseThrow();
        for (long first : firsts) {
            trial.dataset.addSegment(
                    b,
                    Segment.FRESH,
                    LongStream.range(first, first + 100)
                            .mapToObj(List::of)
                            .sorted(Comparator.comparingInt(row -> Dataset.partitionOf(b, row)))
                            .toList());
        }
        return trial.on(Sizes.USUAL, 2 + PARTITIONS, segment -> List.of(1 + Math.min(segment.partition(), PARTITIONS)));
    }

    private static void play(
            List<? extends Subject> subjects, List<String> queries, long seeds, UnaryOperator<Scenario> variant) {
        play(subjects, queries, seeds, variant, Dataset::withFreshSegments);
    }

    private static void play(
            List<? extends Subject> subjects,
            List<String> queries,
            long seeds,
            UnaryOperator<Scenario> variant,
            BiFunction<Dataset, SplittableRandom, Dataset> layout) {
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds).parallel().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(~seed);
            Subject settled = subjects.get(random.nextInt(subjects.size()));
            Subject subject = new WithFresh(settled, layout.apply(settled.dataset(), random));
            Memory memory = random.nextBoolean() ? Memory.USUAL : Memory.USUAL.spillingPast(64L << random.nextInt(7));
            Scenario scenario = new Scenario(seed, memory, queries, random.nextBoolean() ? 5 : 33, subject);
            assertThatCode(variant.apply(scenario)::play).as("seed %d", seed).doesNotThrowAnyException();
        });
    }
}
