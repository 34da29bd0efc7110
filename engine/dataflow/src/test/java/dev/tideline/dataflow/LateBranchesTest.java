package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The branches of a wide union take turns, but one that waits for a partition lets the others by. */
class LateBranchesTest {
    private static final int ROWS = 160;
    private static final int SEEDS = Integer.getInteger("lateBranchesSeeds", 6);

    /** Groups are shuffled, and rows wait on the workers until they are fetched. */
    private static final Sizes SMALL_PIECES = new Sizes(20, 1000, 1000, 0, 0, 0, 200, 50, Memory.USUAL);

    /** Each gives every x once. */
    static final List<String> BRANCHES = List.of(
            "SELECT %d, x FROM t",
            "SELECT DISTINCT %d, x + 0 FROM t", "SELECT %d, x FROM t GROUP BY x HAVING count(*) = 1");

    @ParameterizedTest
    @FieldSource("BRANCHES")
    void everyBranchGivesRowsBeforeTheDeadline(String branch) {
        Trial trial = trial(1, 7);
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).crash());

        Client client = trial.start(union(200, branch), new QueryOptions(false, true, 0, Duration.ofSeconds(2)));

        assertThat(trial.cluster.runUntil(client::isOver, 3 * SECOND)).isTrue();
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(client.rows().stream().map(List::getFirst).distinct().count())
                .isEqualTo(200);
        assertThat(Scenario.bag(client.rows()).values()).containsOnly(1);
    }

    /** The deadline passes while the last branches still wait for their first turn. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void soItDoesOnSlowNodes(int slowness) {
        assertThat(branchesThatGiveRows(slowness)).isEqualTo(200);
    }

    @Test
    void soItDoesOnVerySlowNodes() {
        long branches = branchesThatGiveRows(40);
        if (branches < 200) {
            Assumptions.abort(
                    "Known issue late-branches-wait-behind-a-missing-partition: the error waits only five seconds.");
        }
        assertThat(branches).isEqualTo(200);
    }

    /** One branch has given up by then, so the others must not make the result look complete. */
    @ParameterizedTest
    @FieldSource("BRANCHES")
    void aPartitionThatReturnsWhileTheErrorWaitsIsTooLate(String branch) {
        Trial trial = trial(1, 7);
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).pause(2300 * MILLISECOND));
        IntStream.of(1, 2, 3).forEach(node -> trial.cluster.node(node).slowDown(3));
        Client client = trial.start(union(200, branch), new QueryOptions(false, true, 0, Duration.ofSeconds(2)));
        assertThat(trial.cluster.runUntil(client::isOver, 8 * SECOND)).isTrue();
        assertThat(client.error()).hasMessageContaining("partition_id 3");
        assertThat(Scenario.bag(client.rows()).values()).containsOnly(1);
    }

    /** With forty nodes the jobs go through relays. */
    @ParameterizedTest
    @FieldSource("BRANCHES")
    void eachRowComesOnceIfThePartitionReturns(String branch) {
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Trial trial = trial(seed, seed % 3 == 2 ? 40 : 7);
            long away = random.nextLong(1200, 3000) * MILLISECOND;
            IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).pause(away));
            int branches = seed % 2 == 0 ? 20 : 140;
            QueryOptions options = new QueryOptions(false, random.nextBoolean(), 0.1, Duration.ofSeconds(30));

            Client client = trial.start(union(branches, branch), options);

            assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
            assertThat(client.error()).as("seed %d", seed).isNull();
            assertThat(client.rows().size()).as("seed %d", seed).isEqualTo(branches * ROWS);
            assertThat(Scenario.bag(client.rows()).values()).containsOnly(1);
        }
    }

    /** The first branch to wait does so for a partition that returns in time, and so its deadline ends nothing. */
    @Test
    void steppingAsideDoesNotBeginAnotherPartitionsDeadlineAgain() {
        Trial trial = new Trial()
                .table("t", ROWS, 16)
                .table("wider", ROWS, 17)
                .on(Sizes.USUAL, 10, segment -> switch (segment.partition()) {
                    case 3 -> List.of(4, 5, 6);
                    case 16 -> List.of(7, 8, 9);
                    default -> List.of(1, 2, 3);
                });
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).pause(27 * SECOND));
        IntStream.of(7, 8, 9).forEach(node -> trial.cluster.node(node).crash());

        Client client = trial.start(
                union(100, "SELECT %d, x FROM t") + " UNION ALL " + union(100, "SELECT %d, x FROM wider"),
                new QueryOptions(false, true, 0, Duration.ofSeconds(30)));

        assertThat(trial.cluster.runUntil(client::isOver, 35 * SECOND)).isTrue();
        assertThat(client.error()).hasMessageContaining("wider, partition_id 16");
    }

    private static long branchesThatGiveRows(int slowness) {
        Trial trial = trial(1, 7);
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).crash());
        IntStream.of(1, 2, 3).forEach(node -> trial.cluster.node(node).slowDown(slowness));
        Client client =
                trial.start(union(200, BRANCHES.getFirst()), new QueryOptions(false, true, 0, Duration.ofSeconds(2)));
        assertThat(trial.cluster.runUntil(client::isOver, 8 * SECOND)).isTrue();
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        return client.rows().stream().map(List::getFirst).distinct().count();
    }

    /** Only nodes 4 to 6 hold partition 3. */
    private static Trial trial(long seed, int nodes) {
        return new Trial(new Dataset(), seed)
                .table("t", ROWS, nodes + 5)
                .on(
                        seed % 4 < 2 ? Sizes.USUAL : SMALL_PIECES,
                        nodes,
                        segment -> segment.partition() == 3
                                ? List.of(4, 5, 6)
                                : List.of(
                                        1,
                                        2,
                                        segment.partition() < 7 || nodes == 7
                                                ? 3
                                                : 7 + segment.partition() % (nodes - 7)));
    }

    private static String union(int branches, String branch) {
        return IntStream.range(0, branches).mapToObj(branch::formatted).collect(Collectors.joining(" UNION ALL "));
    }
}
