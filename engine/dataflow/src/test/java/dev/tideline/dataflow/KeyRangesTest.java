package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that is too large for one split is cut into key ranges, and still nothing is shuffled. */
class KeyRangesTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 1000);
    private static final int ROWS = 200_000;
    private static final Sizes SIZES = new Sizes(1000, 4000, 8000, 100, 100, 100, 1000, 1 << 20, Memory.USUAL);
    private static final String COUNTS = "SELECT x, count(*) FROM a GROUP BY x";

    /** Half the seeds have splits of ten rows. Half of all have operators and piles that spill, to disks that may fail. */
    @Test
    void faultsNeverChangeAnAnswer() {
        playAll(List.of("a", "b"), KeyedRows.QUERIES, SEEDS);
    }

    @Test
    void norThatOfAStepOverJoins() {
        playAll(List.of("a", "b", "c"), KeyedRows.OVER_JOINS, SEEDS / 4);
    }

    private static void playAll(List<String> tables, List<String> queries, long seeds) {
        List<KeyedRows> all = KeyedRows.all(tables, queries);
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds).parallel().forEach(seed -> {
            SplittableRandom random = new SplittableRandom(~seed);
            Memory memory = random.nextBoolean() ? Memory.USUAL : Memory.USUAL.spillingPast(64L << random.nextInt(7));
            Subject keys = all.get(random.nextInt(all.size()));
            Scenario scenario = new Scenario(seed, memory, queries, random.nextBoolean() ? 5 : 33, keys);
            scenario.planDiskFaults(random, 60 * MILLISECOND);
            assertThatCode(scenario::play).as("seed %d", seed).doesNotThrowAnyException();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n) FROM (SELECT x, count(*) AS n FROM a GROUP BY x) g",
                "SELECT count(DISTINCT x) FROM a",
                "SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY x) AS n FROM a) w",
                "SELECT count(*) FROM (SELECT DISTINCT ON (x) x, x % 7 FROM a ORDER BY x, x % 7) d",
                "SELECT count(m) FROM (SELECT median(x % 7) AS m FROM a GROUP BY x) p",
                "SELECT count(a.x + b.x) FROM a JOIN b ON a.x = b.x",
                "SELECT count(b.x) FROM a LEFT JOIN b ON a.x = b.x",
                "SELECT count(c.x) FROM a LEFT JOIN (SELECT CAST(x AS INTEGER) AS x FROM b) c ON a.x = c.x",
                "SELECT count(a.x + b.x) FROM a FULL JOIN b ON a.x = b.x",
                "SELECT sum(n) FROM (SELECT count(*) OVER (PARTITION BY a.x) AS n FROM a JOIN b ON a.x = b.x) w",
                "SELECT count(n) FROM (SELECT count(*) AS n FROM (SELECT x FROM a UNION ALL SELECT x FROM b) u GROUP BY x HAVING count(*) = 2) g",
                "SELECT count(*) FROM (SELECT x FROM a INTERSECT ALL SELECT x FROM b) i",
                "SELECT count(*) FROM (SELECT x FROM a INTERSECT SELECT x FROM b) i",
                "SELECT count(*) FROM (SELECT x FROM a EXCEPT ALL SELECT x FROM b WHERE x * x < 0) e"
            })
    void noRowIsShuffled(String sql) {
        Trial trial = trial();

        Client client = trial.run(sql);

        assertThat(client.rows().getFirst().getFirst()).hasToString(String.valueOf(ROWS));
        assertThat(client.counts().tasks()).isGreaterThan(50);
        assertThat(trial.cluster.nodes().stream().skip(1))
                .as("workers hear only from the gateway")
                .allMatch(node -> node.takeTraffic().peers() == 1);
    }

    @Test
    void rangesLeaveOneAfterAnother() {
        Trial trial = trial();
        Client client = trial.start(COUNTS, QueryOptions.DEFAULT);

        trial.cluster.runUntil(() -> !client.rows().isEmpty(), 60 * SECOND);

        assertThat(client.rows().size()).isBetween(1, ROWS / 20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b.x, count(*) FROM a JOIN b ON a.x = b.x GROUP BY b.x",
                "SELECT a.x, count(b.x) FROM a LEFT JOIN b ON a.x = b.x GROUP BY a.x",
                "SELECT x, count(*) OVER (PARTITION BY x) FROM a WHERE x IN (SELECT x FROM b)",
                "SELECT x, count(*) FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.x = a.x AND b.x + a.x < 0) GROUP BY x"
            })
    void stepsOverJoinsLeaveRangeByRangeAndOutliveANode(String sql) {
        Trial trial = trial();
        assertThat(trial.certify(sql).waits()).isEqualTo(Wait.SEALED);
        Client client = trial.start(sql, QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> !client.rows().isEmpty(), 60 * SECOND);
        assertThat(client.rows().size()).isBetween(1, ROWS / 20);
        trial.cluster.runUntil(() -> client.rows().size() > ROWS / 3, 60 * SECOND);

        trial.cluster.node(2).crash();
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(ROWS).allMatch(row -> row.getLast().equals(1L));
        assertThat(new HashSet<>(client.rows())).hasSize(ROWS);
        assertThat(trial.cluster.nodes().stream().skip(1))
                .allMatch(node -> node.takeTraffic().peers() <= 1);
    }

    /** Most rows of a pass their own condition, but only one in a hundred has a partner. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(a.x + b.x) FROM a JOIN b ON a.x = b.x WHERE b.x % 100 < 1 AND (a.x % 2 = 0 OR a.x % 5 = 0 OR a.x % 3 < 2)",
                "SELECT count(a.x + b.x) FROM (SELECT x FROM b WHERE x % 100 < 1) b LEFT JOIN a ON a.x = b.x AND (a.x % 2 = 0 OR a.x % 5 = 0 OR a.x % 3 < 2)"
            })
    void aSideThatProvesSmallFiltersThePassOfTheOther(String sql) {
        Trial trial = trial();
        Certificate certificate = trial.certify(sql);
        QueryOptions measured = new QueryOptions(false, true, 0, Duration.ofSeconds(30), true);
        Client client = new Client(trial.cluster, 0, certificate, measured, MILLISECOND);

        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(ROWS / 100L));
        assertThat(client.tactics()).contains(Tactic.KEY_RANGES);
        assertThat(steps(certificate.plan())
                        .filter(Plan.Filter.class::isInstance)
                        .map(filter -> client.figures(filter).orElseThrow().rows()))
                .as("the rows that each side piles")
                .hasSize(2)
                .allMatch(rows -> rows < ROWS / 4);
    }

    private static Stream<Plan> steps(Plan plan) {
        return Stream.concat(Stream.of(plan), plan.inputs().stream().flatMap(KeyRangesTest::steps));
    }

    @Test
    void theRangesOfANodeThatDiesMidwayAreFinishedByOtherReplicas() {
        Trial trial = trial();
        Client client = trial.start(COUNTS, QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> client.rows().size() > ROWS / 3, 60 * SECOND);

        trial.cluster.node(2).crash();
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows()).hasSize(ROWS).allMatch(row -> row.getLast().equals(1L));
        assertThat(new HashSet<>(client.rows())).hasSize(ROWS);
        assertThat(client.counts().retries() + client.counts().hedges()).isBetween(1L, 32L);
    }

    /** The largest partition has about 4,000 rows in both tables, and so could be one split. */
    @Test
    void oneSwollenPartitionDoesNotHaveAllTheSmallOnesCut() {
        String sql = "SELECT count(n) FROM (SELECT row_number() OVER (PARTITION BY x) AS n FROM a) w";
        Trial even = new Trial().table("a", 64_000, 16, 40_000);
        Trial skewed = new Trial().table("a", 4000, 16, 40_000);
        skewed.dataset.load(
                skewed.dataset.table("a").orElseThrow(), Collections.nCopies(4000, Collections.singletonList(null)));
        even.on(SIZES);
        skewed.on(SIZES);

        Client client = skewed.run(sql);

        assertThat(client.rows()).containsExactly(List.of(8000L));
        assertThat(client.counts().tasks()).isEqualTo(16);
        assertThat(client.tactics()).doesNotContain(Tactic.KEY_RANGES);
        assertThat(even.run(sql).tactics()).contains(Tactic.KEY_RANGES);
    }

    /** Half of all rows are NULL. No key range can divide those, but a shuffle by ranges can. */
    @Test
    void aHotKeyIsSpreadWhileTheOtherPartitionsStayInPlace() {
        Trial trial = new Trial().table("a", ROWS, 5, 40_000);
        trial.dataset.load(
                trial.dataset.table("a").orElseThrow(), Collections.nCopies(ROWS, Collections.singletonList(null)));
        trial.on(SIZES.with(new Memory(1 << 20, 1 << 20, 100_000, 1 << 20)));

        Client client =
                trial.run("SELECT max(n), count(*) FROM (SELECT row_number() OVER (PARTITION BY x) AS n FROM a) w");

        assertThat(client.rows()).containsExactly(List.of((long) ROWS, 2L * ROWS));
        assertThat(client.tactics()).contains(Tactic.KEY_RANGES, Tactic.RANGES);
    }

    private static Trial trial() {
        return new Trial()
                .table("a", ROWS, 5, 40_000)
                .table("b", ROWS, 5, 70_000)
                .on(SIZES);
    }
}
