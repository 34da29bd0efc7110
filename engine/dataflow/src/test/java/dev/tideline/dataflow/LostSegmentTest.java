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
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A segment that no replica has fails its query at the deadline, however long each takes to find that out. */
class LostSegmentTest {
    private static final QueryOptions HEDGING = new QueryOptions(false, true, 0, Duration.ofSeconds(3));
    private static final QueryOptions NO_HEDGING = new QueryOptions(false, false, 0, Duration.ofSeconds(3));
    private static final String ENDLESS = """
            WITH RECURSIVE r(n, hops) AS (
              SELECT CAST(x AS BIGINT), 0 FROM generate_series(0, 9) g(x) UNION SELECT x, hops + 1 FROM r JOIN t ON x = n)
            SELECT * FROM r""";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replicasThatAreSlowToRefuseStillMissTheDeadline(boolean hedging) {
        Trial trial = new Trial().table("t", 100, 1).on(Trial.BROADCAST);
        IntStream.of(1, 2, 3).mapToObj(trial.cluster::node).forEach(node -> {
            node.slowDown(1000);
            node.loseDisk();
        });

        Client client = trial.start("SELECT sum(x) FROM t", hedging ? HEDGING : NO_HEDGING);

        assertUnreachable(trial, client, 15 * SECOND);
        assertThat(trial.cluster.now()).isGreaterThan(3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoSlowRefusersDoNotKeepASplitFromTheThirdReplica(int healthy) {
        Trial trial = new Trial().table("t", 100, 1).on(Trial.BROADCAST);
        IntStream.of(1, 2, 3)
                .filter(node -> node != healthy)
                .mapToObj(trial.cluster::node)
                .forEach(node -> {
                    node.slowDown(1000);
                    node.loseDisk();
                });

        Client client = trial.start("SELECT max(x) FROM t", NO_HEDGING);
        trial.cluster.runUntil(client::isOver, 15 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(99L));
    }

    @Test
    void aRelayWithOnlySlowRefusersLeavesTheSplitToTheGateway() {
        Trial trial = new Trial()
                .table("t", 6400, 64)
                .on(
                        Trial.BROADCAST,
                        33,
                        segment -> segment.partition() == 0
                                ? List.of(5, 6, 7)
                                : segment.partition() < 32 ? List.of(8, 9) : List.of(24, 25));
        IntStream.range(1, 33).forEach(trial.cluster.node(5)::cutLinkTo);
        IntStream.of(6, 7).mapToObj(trial.cluster::node).forEach(node -> {
            node.slowDown(1000);
            node.loseDisk();
        });

        Client client = trial.start("SELECT count(x + 1) FROM t", NO_HEDGING);
        trial.cluster.runUntil(client::isOver, 30 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(client.rows()).containsExactly(List.of(6400L));
    }

    @Test
    void aReplicaThatRefusedOnceMayThenTakeLongerThanTheDeadline() {
        Trial trial = new Trial().table("t", 100, 1).on(Trial.BROADCAST);
        IntStream.of(1, 2, 3).forEach(node -> trial.cluster.node(node).loseSegments(_ -> true));
        trial.cluster.after(200 * MILLISECOND, () -> {
            trial.cluster.node(2).loseSegments(_ -> false);
            trial.cluster.node(2).slowDown(20_000);
        });

        Client client = trial.start("SELECT max(x) FROM t", HEDGING);
        trial.cluster.runUntil(client::isOver, 100 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(99L));
    }

    @Test
    void aRecursionGivesWhatItCanProveAndThenFails() {
        Sizes inWaves = new Sizes(20, 1000, 1000, 0, 0, 0, 1 << 20, 1 << 20, Memory.USUAL);
        Trial trial = new Trial().table("t", 6400, 64).on(inWaves);
        trial.cluster.nodes().forEach(node -> node.loseSegments(id -> id % 2 == 0));

        Client client = trial.start(
                "WITH RECURSIVE r(n) AS (SELECT CAST(1 AS BIGINT) UNION SELECT x FROM r JOIN t ON x - 1 = n) SELECT n FROM r",
                HEDGING);

        assertUnreachable(trial, client, 15 * SECOND);
        assertThat(client.rows()).contains(List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rowsThatAreStillComingAtTheDeadlineAllArriveBeforeTheError(boolean inRounds) {
        Memory memory = inRounds ? new Memory(1 << 20, 1 << 20, 1 << 20, 1) : Memory.USUAL;
        Trial unhurried = withAPartitionAway(memory);
        Client patient = unhurried.start(ENDLESS, new QueryOptions(false, true, 0, Duration.ofHours(1)));
        unhurried.cluster.runUntil(patient::isOver, 6 * SECOND);
        long hops = patient.rows().stream()
                .mapToLong(row -> ((Number) row.getLast()).longValue())
                .max()
                .orElseThrow();
        String sixSeconds = ENDLESS.replace("x = n)", "x = n WHERE hops < " + hops + ")");
        long loops = patient.rows().stream()
                .filter(row -> ((Number) row.getLast()).longValue() == 1)
                .count();

        Trial trial = withAPartitionAway(memory);
        Client client = trial.start(sixSeconds, HEDGING);
        trial.cluster.runUntil(client::isOver, 5 * SECOND);
        assertThat((long) client.rows().size())
                .as("rows two seconds after the deadline")
                .isLessThan(10 + loops * hops);

        assertUnreachable(trial, client, 5 * SECOND);
        assertThat(Set.copyOf(client.rows())).hasSameSizeAs(client.rows()).hasSize((int) (10 + loops * hops));
    }

    /** The other partitions would give new rows for ever. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLongRecursionDoesNotPutTheErrorOffForLong(boolean inRounds) {
        Trial trial = withAPartitionAway(inRounds ? new Memory(1 << 20, 1 << 20, 1 << 20, 1) : Memory.USUAL);

        Client client = trial.start(ENDLESS, HEDGING);

        assertUnreachable(trial, client, 10 * SECOND);
        assertThat(client.tactics()).contains(inRounds ? Tactic.ROUNDS : Tactic.LOOKUP);
    }

    /** The waves outgrow the gateway well into the deadline, and the query starts over in rounds. */
    @Test
    void startingOverDoesNotBeginTheDeadlineAgain() {
        Trial trial = withAPartitionAway(new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 20));
        Client client = trial.startThroughAQueue(ENDLESS, new QueryOptions(false, true, 0, Duration.ofSeconds(15)));
        trial.cluster.runUntil(() -> client.tactics().contains(Tactic.ROUNDS), 15 * SECOND);
        long movedAt = trial.cluster.now();
        assertThat(movedAt).isBetween(7 * SECOND, 14 * SECOND);

        // The deadline, a second to suspect the holders, and five for rows that are still coming.
        assertUnreachable(trial, client, 22 * SECOND - movedAt);
        assertThat(trial.cluster.now()).isGreaterThan(15 * SECOND);
    }

    /** The deadline has passed by then, and the error only waits for the rows that are still coming. */
    @Test
    void norDoesStartingOverWhileTheErrorIsPutOff() {
        Trial trial = withAPartitionAway(new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 20));
        Client client = trial.start(ENDLESS, new QueryOptions(false, true, 0, Duration.ofSeconds(8)));
        assertThat(trial.cluster.runUntil(() -> client.tactics().contains(Tactic.ROUNDS), 13 * SECOND))
                .isTrue();
        assertThat(trial.cluster.now()).isGreaterThan(9 * SECOND);

        assertUnreachable(trial, client, 7 * SECOND);
    }

    /** No work is handed out while the client is behind, but the partition is no less away. */
    @Test
    void norDoesStartingOverWithAClientThatFallsBehind() {
        Trial trial = withAPartitionAway(new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 20), 20_000);
        QueryOptions options = new QueryOptions(false, true, 0, Duration.ofSeconds(30));
        Client client = new Client(trial.cluster, 0, trial.certify(ENDLESS), options, 2 * SECOND);
        assertThat(trial.cluster.runUntil(() -> client.tactics().contains(Tactic.ROUNDS), 30 * SECOND))
                .isTrue();
        long movedAt = trial.cluster.now();
        assertThat(movedAt).isGreaterThan(12 * SECOND);

        assertUnreachable(trial, client, 40 * SECOND - movedAt);
    }

    @Test
    void aPartitionThatComesBackAfterStartingOverFailsNothing() {
        Trial trial = withAPartitionAway(new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 20));
        Client client = trial.start(ENDLESS, new QueryOptions(false, true, 0, Duration.ofSeconds(15)));
        trial.cluster.runUntil(() -> client.tactics().contains(Tactic.ROUNDS), 15 * SECOND);
        trial.cluster.node(4).restart();

        assertThat(trial.cluster.runUntil(client::isOver, 22 * SECOND - trial.cluster.now()))
                .isFalse();
    }

    /** It is away for six seconds, just when the first outage would have reached the deadline. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aLaterOutageHasAWholeDeadline(int firstHolder) {
        Trial trial = withAPartitionAway(new Memory(1 << 20, 1 << 20, 1 << 20, 1 << 20));
        Client client = trial.start(ENDLESS, new QueryOptions(false, true, 0, Duration.ofSeconds(15)));
        trial.cluster.runUntil(() -> client.tactics().contains(Tactic.ROUNDS), 15 * SECOND);
        trial.cluster.node(4).restart();
        trial.cluster.runUntil(client::isOver, SECOND);
        IntStream.range(firstHolder, firstHolder + 3)
                .forEach(node -> trial.cluster.node(node).pause(10 * SECOND));

        assertThat(trial.cluster.runUntil(client::isOver, 25 * SECOND - trial.cluster.now()))
                .isFalse();
    }

    @Test
    void aThrottledGatewayKeepsTheDeadline() {
        Trial trial = new Trial().table("t", 100, 1).on(Trial.BROADCAST);
        IntStream.of(1, 2, 3).forEach(node -> trial.cluster.node(node).crash());
        EightNodes.throttle(trial.cluster, trial.cluster.node(0));

        assertUnreachable(trial, trial.start("SELECT sum(x) FROM t", HEDGING), 5 * SECOND);
    }

    /** The queue then lets other heavy queries start. */
    @ParameterizedTest
    @ValueSource(ints = {8, 40})
    void aQuerySaysWhileItOnlyWaitsForAPartition(int nodes) {
        Trial trial = new Trial().table("t", 6400, 64).onRing(Trial.BROADCAST, nodes, 1 << 30);
        IntStream.of(2, 3, 4).forEach(node -> trial.cluster.node(node).pause(10 * SECOND));

        Client client = trial.start("SELECT count(DISTINCT x / 2) FROM t", QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isStranded, 4 * SECOND)).isTrue();
        assertThat(trial.cluster.runUntil(client::isFinal, 10 * SECOND)).isTrue();
        assertThat(client.isStranded()).isFalse();
    }

    private static Trial withAPartitionAway(Memory memory) {
        return withAPartitionAway(memory, 1 << 20);
    }

    private static Trial withAPartitionAway(Memory memory, long mostBytesUnasked) {
        Trial trial = new Trial()
                .table("t", 100, 2)
                .on(
                        new Sizes(20, 1000, 1000, 0, 0, 0, 1 << 20, mostBytesUnasked, memory),
                        7,
                        segment -> segment.partition() == 0 ? List.of(1, 2, 3) : List.of(4, 5, 6));
        IntStream.of(4, 5, 6).forEach(node -> trial.cluster.node(node).crash());
        return trial;
    }

    private static void assertUnreachable(Trial trial, Client client, long withinNanos) {
        assertThat(trial.cluster.runUntil(client::isOver, withinNanos))
                .as("ended")
                .isTrue();
        assertThat(client.error()).hasMessageContaining("partition_id");
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
    }
}
