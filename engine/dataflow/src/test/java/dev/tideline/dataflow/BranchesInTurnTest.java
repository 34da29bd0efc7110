package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.CarefulPlan;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.sql.bind.Repeatable;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Under LIMIT 1, a branch of a UNION ALL runs only if those before it have no row. */
class BranchesInTurnTest {
    private static final String WANTED = "SELECT x FROM t WHERE x + 0 = 7";
    private static final String NONE = "SELECT x FROM t WHERE x + 0 = -7";

    private static final Sizes IN_ROUNDS =
            new Sizes(20, 1000, 1000, 8, 0, 10, 20, 20_000, new Memory(1 << 20, 1 << 20, 1 << 20, 1));

    /** Selects something from the numbers 1 to 9. */
    private static final String OF_WALK = """
            (WITH RECURSIVE walk(m) AS (SELECT x FROM u WHERE x = 1 UNION SELECT x + 1 FROM walk JOIN u ON x = m WHERE m < 9)
             SELECT %s FROM walk)""";

    /** Each divides by zero. */
    static final List<String> FAILING = List.of(
            "SELECT 1 / (x - x) FROM u",
            "SELECT max(1 / (x - 5)) FROM u",
            "SELECT 1 / (x - y) FROM u JOIN (VALUES (1), (2)) v(y) ON x = y",
            "SELECT 1 / (y - y) FROM (VALUES (1), (2)) v(y)",
            "SELECT 1 / (count(*) - 1) FROM u a JOIN u b ON a.x + 1 = b.x GROUP BY a.x",
            "SELECT 1 / (rank() OVER (ORDER BY x) * 0) FROM u",
            OF_WALK.formatted("max(1 / (m - 5))"),
            "(SELECT x FROM u WHERE x + 0 < 0 UNION ALL SELECT 1 / (x - x) FROM u LIMIT 1)");

    @ParameterizedTest
    @FieldSource("FAILING")
    void aBranchRaisesItsErrorOnlyIfItIsNeeded(String failing) {
        for (Sizes sizes : List.of(Sizes.USUAL, Trial.BROADCAST)) {
            String spared = firstOf(NONE, WANTED, failing);
            assertThat(tables(1).on(sizes).answer(spared)).containsExactly(List.of(7L));
            assertThat(tables(1).on(sizes).answer("SELECT max(x) + (" + spared + ") FROM t"))
                    .containsExactly(List.of(206L));
            assertThat(tables(1).on(sizes).run(firstOf(NONE, failing, WANTED)).error())
                    .hasMessageContaining("zero");
        }
    }

    @Test
    void aRecursionTakesItsTurnOnTheGatewayOrInRounds() {
        String walk = OF_WALK.formatted("max(m)");
        for (Sizes sizes : List.of(Sizes.USUAL, Trial.BROADCAST, IN_ROUNDS)) {
            for (int seed = 0; seed < 5; seed++) {
                Trial trial = tables(seed).on(sizes);
                Mishaps.schedule(trial.cluster, new SplittableRandom(seed), 1);

                assertThat(trial.answer(firstOf(walk, "SELECT 0"))).containsExactly(List.of(9L));
                assertThat(trial.answer(firstOf(NONE, walk, "SELECT 0"))).containsExactly(List.of(9L));
                assertThat(trial.answer(firstOf(WANTED, OF_WALK.formatted("max(1 / (m - 5))"))))
                        .containsExactly(List.of(7L));
            }
        }
    }

    @Test
    void aRowEndsARecursionThatHasNoEndOfItsOwn() {
        String endless = "WITH RECURSIVE up(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up) ";
        Trial trial = tables(1).on(Sizes.USUAL);

        assertThat(trial.answer(endless + firstOf("SELECT DISTINCT n FROM up WHERE n > 50", "SELECT 0")))
                .containsExactly(List.of(51L));
        assertThat(trial.answer(endless + firstOf(WANTED, "SELECT DISTINCT n FROM up")))
                .containsExactly(List.of(7L));
    }

    /** Each finds the ten numbers from 7 to 16, if the union gives 7. */
    static final List<String> RECURSIONS = List.of(
            "(%s) UNION SELECT x + 1 FROM r JOIN t ON x = n WHERE n < 16",
            "SELECT (%s) UNION SELECT x + 1 FROM r JOIN t ON x = n WHERE n < 16",
            "SELECT x FROM t WHERE x IN (%s) UNION SELECT x + 1 FROM r JOIN t ON x = n WHERE n < 16",
            "SELECT x FROM t WHERE x = 7 UNION SELECT x + 1 FROM r JOIN t ON x = n WHERE n < 9 + (%s)",
            "SELECT x FROM t WHERE x = 7 UNION SELECT x + 1 FROM r JOIN t ON x = n WHERE n < 16 AND x >= (%s)");

    @ParameterizedTest
    @FieldSource("RECURSIONS")
    void roundsDoNotWaitForASparedBranch(String recursion) {
        for (String failing : FAILING) {
            String body = recursion.formatted(firstOf(NONE, WANTED, failing));
            Client client = tables(1).on(IN_ROUNDS).run("WITH RECURSIVE r(n) AS (" + body + ") SELECT count(*) FROM r");

            assertThat(client.error()).as(body).isNull();
            assertThat(client.rows()).as(body).containsExactly(List.of(10L));
            assertThat(client.tactics()).as(body).contains(Tactic.ROUNDS);
        }
    }

    /** That plan restricts each branch by a semi join, so that it runs only if an outer row asks for it. */
    @Test
    void aCarefulPlanSparesTheSameBranches() {
        Trial trial = tables(1).on(Sizes.USUAL);
        Plan plan = trial.bind("SELECT x + (" + firstOf(WANTED, FAILING.getFirst()) + ") FROM t");
        Plan careful = new CarefulPlan(plan, trial.snapshot(), RewriteOptions.DEFAULT, Repeatable::of)
                .plan()
                .orElseThrow();

        Client client = new Client(
                trial.cluster,
                0,
                Certifier.certify(careful, trial.snapshot(), false),
                QueryOptions.DEFAULT,
                MILLISECOND);

        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(200).contains(List.of(7L), List.of(206L));
    }

    @Test
    void theEarliestRowSurvivesFaults() {
        for (int seed = 0; seed < 40; seed++) {
            Trial trial = tables(seed).on(Trial.BROADCAST);
            Mishaps.schedule(trial.cluster, new SplittableRandom(seed), 1);

            assertThat(trial.answer(firstOf(NONE, WANTED, FAILING.get(seed % FAILING.size()), "SELECT 0")))
                    .containsExactly(List.of(7L));
        }
    }

    @Test
    void theRowLeavesButIsNotFinalWhileAPartitionOfASparedBranchIsAway() {
        Trial trial = new Trial()
                .table("t", 200, 1)
                .table("u", 200, 2)
                .on(Sizes.USUAL, 7, segment -> segment.partition() == 0 ? List.of(1, 2, 3) : List.of(4, 5, 6));
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).crash());

        Client client = trial.start(
                firstOf(WANTED, "SELECT count(*) FROM u WHERE x % 2 = 0"),
                new QueryOptions(false, true, 0, Duration.ofSeconds(2)));

        assertThat(trial.cluster.runUntil(client::isOver, 4 * SECOND)).isTrue();
        assertThat(client.rows()).containsExactly(List.of(7L));
        assertThat(client.error()).hasMessageContaining("Table u, partition_id 1");
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
    }

    @Test
    void aSortThatDoesNotFollowTheBranchesNeedsThemAll() {
        String tagged = "SELECT %d AS tag, x FROM t WHERE x + 0 = 7 UNION ALL SELECT %d, x FROM u ORDER BY %s LIMIT 1";
        Trial trial = tables(1).on(Sizes.USUAL);
        String big = tagged.replace("%d", "CAST(%d AS BIGINT)");

        assertThat(trial.answer(big.formatted(1, 2, "1 DESC, 2"))).containsExactly(List.of(2L, 0L));
        assertThat(trial.answer(big.formatted(2, 1, "1, 2"))).containsExactly(List.of(1L, 0L));
        assertThat(trial.answer(big.formatted(1, 1, "1, 2"))).containsExactly(List.of(1L, 0L));
        assertThat(trial.answer(big.formatted(1, 2, "2, 1"))).containsExactly(List.of(2L, 0L));
    }

    private static Trial tables(long seed) {
        return new Trial(new Dataset(), seed).table("t", 200, 4).table("u", 200, 4);
    }

    private static String firstOf(String... branches) {
        return String.join(" UNION ALL ", branches) + " LIMIT 1";
    }
}
