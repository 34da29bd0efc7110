package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.execution.Fallback.EarlyRows;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.plan.certificate.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** A query that moves to its careful plan, perhaps after it has sent rows, gives each row as often as it is in the answer. */
class FallingBackTest {
    private static final int SEEDS = Integer.getInteger("fallback.seeds", 6);
    private static final Dataset DATA = new Trial().table("o", 600, 8, 200).table("i", 601, 8, 200).dataset;

    /** It fails on the one row of i that matches nothing in o. */
    private static final String RISKY = "6000 / (600 - i.x)";

    private static final String SAFE = "6000 / nullif(600 - i.x, 0)";

    /** Its groups are sealed, but would wait for all of o on the careful plan. */
    private static final String JOINED_VIEW =
            "SELECT o.x % 5, y / 100 FROM o JOIN (SELECT x, max(?) AS y FROM i GROUP BY x) v ON v.x = o.x / 2";

    /** Its sort is sealed, so the first rows are ready before the subquery has failed. */
    private static final String TOP_ROWS =
            "SELECT x, (SELECT max(?) FROM i WHERE i.x = o.x / 2) FROM o ORDER BY x LIMIT 500";

    /** Most give each row many times. */
    static final List<String> QUERIES = List.of(
            "SELECT x % 3 FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x = o.x AND ? > 10)",
            "SELECT x % 3, rpad('', 200, '.') FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x + 1 = o.x + 1 AND ? > 10)",
            "SELECT nullif(x % 3, 1), (x % 2 - 0.5)::float8 * 0, (x % 4) / 3.0, (SELECT max(?) > 20 FROM i WHERE i.x = o.x) FROM o",
            "SELECT x % 5 FROM o WHERE NOT EXISTS (SELECT 1 FROM i WHERE i.x = o.x AND ? > 20)",
            "SELECT x % 5 FROM o WHERE NOT EXISTS (SELECT 1 FROM i WHERE i.x = o.x / 2 AND ? > 15)",
            "SELECT o.x % 5, y / 100 FROM o JOIN (SELECT x, ? AS y FROM i) v ON v.x = o.x / 2",
            "SELECT o.x % 5, y / 100 FROM o LEFT JOIN (SELECT x, ? AS y FROM i) v ON v.x = o.x - 9",
            "SELECT x % 7 FROM o UNION ALL SELECT (SELECT min(?) % 7 FROM i WHERE i.x = o.x / 3) FROM o",
            "SELECT DISTINCT x % 70 FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x = o.x AND ? > 10)",
            "SELECT x % 9 FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x = o.x AND ? > 10) GROUP BY 1 HAVING count(*) > 9",
            JOINED_VIEW,
            JOINED_VIEW + " LIMIT 1000",
            "SELECT x % 5 FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x = o.x / 2 GROUP BY i.x HAVING avg(?) > 0)",
            "SELECT x % 5 FROM o WHERE x < 1000 * (SELECT max(?) FROM i WHERE i.x = o.x / 2)",
            "SELECT x % 5 FROM o WHERE x / 2 IN (SELECT x FROM i GROUP BY x HAVING max(?) > 0)",
            "SELECT x % 5 FROM o WHERE x IN (SELECT x FROM (SELECT x, rank() OVER (PARTITION BY x ORDER BY ?) r FROM i) z WHERE r = 1)",
            "SELECT x, (SELECT max(?) FROM i WHERE i.x = o.x) FROM o ORDER BY x",
            TOP_ROWS,
            "SELECT 1 FROM o WHERE EXISTS (SELECT 1 FROM i WHERE i.x = o.x / 2 AND ? > 1) LIMIT 590");

    @ParameterizedTest
    @FieldSource("QUERIES")
    void everyRowComesOrIsStoredOnceWhateverBefallsTheNodes(String query) {
        Map<List<Object>, Integer> answer =
                Scenario.bag(new Trial(DATA, 1).on(Sizes.USUAL).answer(query.replace("?", SAFE)));
        for (long seed = 1; seed <= SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(31 * seed + query.hashCode());
            Trial trial = new Trial(DATA, seed).onRing(anySizes(random), 6, 64 << 20);
            Mishaps.schedule(trial.cluster, random, 2);
            QueryPlans plans = trial.plans(query.replace("?", RISKY));
            QueryOptions options = new QueryOptions(false, true, random.nextInt(2) * 0.3, Duration.ofSeconds(30));
            List<Column> columns = plans.certificate().plan().columns();
            Table target =
                    new Table(99, "stored", columns.stream().map(Column::orNull).toList(), List.of(0), 3);
            boolean stores = seed % 3 == 0;
            Client client = new Client(
                    trial.cluster,
                    0,
                    plans,
                    stores ? Scenario.into(target, options) : options,
                    random.nextBoolean() ? MILLISECOND : 200 * MILLISECOND);

            assertThat(trial.cluster.runUntil(client::isOver, 300 * SECOND))
                    .as("seed %d", seed)
                    .isTrue();
            List<List<Object>> rows = new ArrayList<>(client.rows());
            if (client.error() != null && plans.fallback().earlyRows() == EarlyRows.REMEMBERED_WHILE_FEW) {
                // PostgreSQL raises this one too.
                assertThat(query).isEqualTo(JOINED_VIEW);
                assertThat(client.error().state().code()).isEqualTo("22012");
                Scenario.bag(rows).forEach((row, copies) -> assertThat(copies).isLessThanOrEqualTo(answer.get(row)));
                continue;
            }
            assertThat(client.error()).as("seed %d", seed).isNull();
            rows.addAll(trial.cluster.storage().rowsOf(target, client));
            assertThat(Scenario.bag(rows)).as("seed %d", seed).isEqualTo(answer);
        }
    }

    /** The careful plan asks whether there is any outer row at all, by a LIMIT that may take a different one each time. */
    @Test
    void aLimitOnRowsWithoutColumnsDoesNotKeepAQueryFromGoingOn() {
        Trial trial = new Trial()
                .table("t", 40, 5)
                .table("u", 7, 1)
                .on(new Sizes(2, 8, 8, 0, 0, 0, 2, 65_536, new Memory(2048, 0, 4096, 2048)));
        QueryPlans plans = trial.plans("""
                WITH RECURSIVE r (n) AS (SELECT x FROM u WHERE x < 3 UNION SELECT n + 2 FROM r WHERE n < 6)
                SELECT x, x * 2, x * 3, x * 4, x * 5, x * 6, x * 7, x * 8,
                  sum(x) OVER (PARTITION BY x + 0 ORDER BY 0 + (SELECT count(DISTINCT n) FROM r WHERE n = x)) FROM t""");
        Client client = new Client(trial.cluster, 0, plans, QueryOptions.DEFAULT, MILLISECOND);

        assertThat(trial.cluster.runUntil(client::isOver, 300 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(40).doesNotHaveDuplicates();
    }

    /** The subquery skips the row that fails, and has none left, or none with that key. The outer row must still meet the error. */
    @ParameterizedTest
    @CsvSource({"o.x, x = 600", "o.x, x > 597", "count(*), x > 597"})
    void aRowThatIsAskedForFailsThoughNothingMatches(String output, String rows) {
        for (Sizes sizes : List.of(Sizes.USUAL, Trial.BROADCAST)) {
            Trial trial = new Trial(DATA, 1).on(sizes);
            QueryPlans plans = trial.plans("""
                    WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 3)
                    SELECT %s FROM i o JOIN (SELECT n FROM r ORDER BY n LIMIT 2) q ON o.x %% 2 = n
                    WHERE EXISTS (SELECT 1 FROM (SELECT x FROM i WHERE %s) i WHERE i.x = o.x AND %s > 1 OFFSET 0)""".formatted(output, rows, RISKY));
            Client client = new Client(trial.cluster, 0, plans, QueryOptions.DEFAULT, MILLISECOND);

            assertThat(trial.cluster.runUntil(client::isOver, 300 * SECOND)).isTrue();
            assertThat(client.error()).isNotNull().hasMessageContaining("division by zero");
        }
    }

    /** The subquery's keys lack the one that fails, so a filter made of them would drop its outer row in the scan. */
    @Test
    void noRuntimeFilterDropsTheRowThatAsksForAnError() {
        Trial trial = new Trial(DATA, 1).on(Trial.BROADCAST);
        QueryPlans plans = trial.plans("""
                WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 3)
                SELECT o.x FROM i o JOIN (SELECT n FROM r ORDER BY n LIMIT 2) q ON o.x > n
                WHERE EXISTS (SELECT 1 FROM (SELECT x FROM i WHERE x > 597) i WHERE i.x = o.x AND %s > 1 OFFSET 0)""".formatted(RISKY));
        Client client = new Client(trial.cluster, 0, plans, QueryOptions.DEFAULT, MILLISECOND);

        assertThat(trial.cluster.runUntil(client::isOver, 300 * SECOND)).isTrue();
        assertThat(client.error()).isNotNull().hasMessageContaining("division by zero");
    }

    /** The failing row is late, so the error comes after all the rows that can leave without it. */
    @ParameterizedTest
    @FieldSource("QUERIES")
    void anErrorThatComesLastRepeatsNoRow(String query) {
        int last = Dataset.partitionOf(DATA.table("i").orElseThrow(), List.of(600L));
        Trial trial = new Trial(DATA, 1).on(Sizes.USUAL, 3, segment -> List.of(segment.partition() == last ? 2 : 1));
        Map<List<Object>, Integer> answer = Scenario.bag(trial.answer(query.replace("?", SAFE)));
        trial.cluster.node(2).pause(10 * SECOND);

        Client client =
                new Client(trial.cluster, 0, trial.plans(query.replace("?", RISKY)), QueryOptions.DEFAULT, MILLISECOND);
        trial.cluster.runUntil(client::isOver, 5 * SECOND);
        assertThat(client.isOver()).isFalse();
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(client.isFinal()).isTrue();
        assertThat(Scenario.bag(client.rows())).isEqualTo(answer);
    }

    /** Nothing fails, but more rows leave than can be remembered, so the query may change plans while it still can. */
    @ParameterizedTest
    @FieldSource("QUERIES")
    void aQueryThatIsSaidToHaveNoBarrierWaitsForNoLateOuterPartition(String query) {
        String sql = query.replace("?", "6000 / (i.x % 7 - i.x % 7 + 1)");
        Trial usual = withALateOuterPartition();
        Client plain = usual.start(sql, QueryOptions.DEFAULT);
        usual.cluster.runUntil(plain::isOver, 5 * SECOND);

        Trial trial = withALateOuterPartition();
        QueryPlans plans = trial.plans(sql);
        Client client = new Client(trial.cluster, 0, plans, QueryOptions.DEFAULT, MILLISECOND);
        trial.cluster.runUntil(client::isOver, 5 * SECOND);

        assertThat(client.error()).isNull();
        if (plans.certificate().waits() != Wait.BARRIER) {
            assertThat(client.rows().size()).isEqualTo(plain.rows().size());
        }
    }

    @Test
    void aJoinedViewKeepsItsLabel() {
        assertThat(withALateOuterPartition()
                        .plans(JOINED_VIEW.replace("?", RISKY))
                        .certificate()
                        .waits())
                .isEqualTo(Wait.SEALED);
    }

    @Test
    void aFewSortedRowsAreNoReasonToReadTablesAgain() {
        Trial trial = new Trial(DATA, 1).on(Sizes.USUAL);
        String sql = TOP_ROWS.replace("?", RISKY);

        assertThat(trial.plans(sql).certificate().plan())
                .isEqualTo(trial.certify(sql).plan());
        assertThat(trial.plans(sql).fallback().earlyRows()).isEqualTo(EarlyRows.HELD_BACK);
    }

    /** Only the segment that fails is late, and its keys are too high for the first rows to wait for it. */
    @Test
    void aFewSortedRowsWaitUntilNoErrorCanCome() {
        long failing = DATA.place(_ -> List.of(1)).tables().get("i").segments().stream()
                .mapToLong(Segment::id)
                .max()
                .orElseThrow();
        Trial trial = new Trial(DATA, 1).on(Sizes.USUAL, 3, segment -> List.of(segment.id() == failing ? 2 : 1));
        String sql = "SELECT x, (SELECT max(?) FROM i WHERE i.x = o.x * 601 / 599) FROM o ORDER BY x LIMIT 900";
        List<List<Object>> answer = trial.answer(sql.replace("?", SAFE));
        trial.cluster.node(2).pause(10 * SECOND);

        Client client =
                new Client(trial.cluster, 0, trial.plans(sql.replace("?", RISKY)), QueryOptions.DEFAULT, MILLISECOND);
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(client.tactics()).contains(Tactic.START_OVER);
        assertThat(client.rows()).isEqualTo(answer);
    }

    private static Trial withALateOuterPartition() {
        List<Long> outer = DATA.place(_ -> List.of(1)).tables().get("o").segments().stream()
                .map(Segment::id)
                .toList();
        Trial trial = new Trial(DATA, 1)
                .on(
                        Sizes.USUAL.with(new Memory(1 << 20, 1 << 20, 1 << 20, 1000)),
                        3,
                        segment -> List.of(segment.partition() == 3 && outer.contains(segment.id()) ? 2 : 1));
        trial.cluster.node(2).pause(10 * SECOND);
        return trial;
    }

    private static Sizes anySizes(SplittableRandom random) {
        return new Sizes(
                20,
                1000,
                random.nextBoolean() ? 50 : 1 << 20,
                random.nextInt(2) * 8192,
                random.nextInt(2) * 20_000,
                random.nextInt(2) * 500_000,
                20,
                random.nextBoolean() ? 200 : 1 << 20,
                new Memory(1 << 20, 1 << 20, 1 << 20, 1000L << random.nextInt(10)));
    }
}
