package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes with 1 MB each, whose pools other queries fill, or one of whose disks takes nothing. */
class FullNodesTest {
    private static final int NODES = 5;
    private static final long BUDGET = 1 << 20;
    private static final int ROWS = 40_000;
    private static final Sizes SIZES =
            new Sizes(2000, 4000, 1000, 100, 100, 30_000, 1000, 8 << 10, Memory.of(BUDGET, 2));
    private static final String JOIN = "FROM t a JOIN (SELECT x FROM t WHERE x < 5000) b ON a.x / 8 = b.x";
    private static final List<String> LARGE = List.of(
            "SELECT count(DISTINCT x * 1001) FROM t", "SELECT count(*) FROM t a JOIN t b ON a.x * 3 = b.x + 2 * b.x");

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 10})
    void broadcastsOnEveryGatewayLeaveRoomForTheirJobs(int each) {
        Trial trial = trial(ROWS);
        List<Client> clients = throughEveryNode(trial, each, "SELECT count(a.x + b.x) " + JOIN);

        assertThat(clients).allSatisfy(client -> assertThat(client.rows()).containsExactly(List.of((long) ROWS)));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 8})
    void soDoThoseOfQueriesThatStreamAndCannotStartOver(int each) {
        Trial trial = trial(ROWS);
        List<Client> clients = throughEveryNode(trial, each, "SELECT a.x + b.x " + JOIN);

        assertThat(clients)
                .allSatisfy(client -> assertThat(client.rows().size()).isEqualTo(ROWS));
    }

    @Test
    void aLargeBroadcastIsNotPassedForEver() {
        Trial trial = trial(ROWS);
        trial.cluster.nodes().forEach(node -> node.slowDown(10));
        String smaller = "SELECT count(a.x + b.x) FROM t a JOIN (SELECT x FROM t WHERE x < 4500) b ON a.x / 16 = b.x";
        List<Client> stream = new ArrayList<>();
        IntStream.range(0, 6).forEach(_ -> stream.add(trial.start(smaller, QueryOptions.DEFAULT)));
        trial.cluster.runUntil(() -> false, 300 * MILLISECOND);

        Client large = trial.start(
                "SELECT count(a.x + b.x) FROM t a JOIN (SELECT x FROM t WHERE x < 12500) b ON a.x / 2 = b.x",
                QueryOptions.DEFAULT);
        trial.cluster.runUntil(
                () -> {
                    stream.replaceAll(each -> each.isOver() ? trial.start(smaller, QueryOptions.DEFAULT) : each);
                    return large.isOver();
                },
                30 * SECOND);

        assertThat(large.rows()).containsExactly(List.of(25_000L));
    }

    @ParameterizedTest
    @FieldSource("LARGE")
    void tasksThatNeverEndDoNotKeepOtherQueriesFromRunning(String sql) {
        Trial trial = trial(ROWS);
        trial.cluster.nodes().forEach(SimulatedNode::runAnEndlessTask);

        Client client = trial.start(sql, QueryOptions.DEFAULT);

        assertThat(trial.cluster.runUntil(client::isOver, 20 * SECOND)).isTrue();
        assertThat(client.rows()).containsExactly(List.of((long) ROWS));
    }

    /** The other query stands for one that can end only when this one has let go. */
    @Test
    void aQueryThatIsCrowdedOutOfEveryWorkerLetsGoOfWhatItHolds() {
        Trial trial = trial(ROWS);
        Client client = trial.start("SELECT count(a.x + b.x) " + JOIN, QueryOptions.DEFAULT);
        List<MemoryBudget> others = IntStream.range(1, NODES)
                .mapToObj(node -> trial.cluster.node(node).occupy(BUDGET * 13 / 16))
                .toList();

        assertThat(trial.cluster.runUntil(() -> client.tactics().contains(Tactic.START_OVER), 10 * SECOND))
                .isTrue();
        others.forEach(MemoryBudget::close);
        trial.cluster.runUntil(client::isOver, 20 * SECOND);

        assertThat(client.rows()).containsExactly(List.of((long) ROWS));
    }

    @Test
    void oneThatCannotLetGoWaitsForAsLongAsItIsInNobodysWay() {
        Trial trial = new Trial().table("t", 200_000, 400).on(SIZES, NODES, BUDGET, _ -> List.of(1));
        Client client = crowdOutAfterItsFirstRows(trial, () -> {});
        assertThat(client.error()).isNull();
        assertThat(client.rows().size()).isEqualTo(200_000);
    }

    /** The other may be waiting just as this one is, and then one of them must end. */
    @Test
    void itFailsOnlyIfItsOwnNodeTurnsAnotherQueryAway() {
        Trial trial = new Trial().table("t", 200_000, 400).on(SIZES, NODES, BUDGET, _ -> List.of(1));
        Client client =
                crowdOutAfterItsFirstRows(trial, () -> trial.cluster.node(0).turnAwayAQuery());
        assertThat(client.error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
    }

    /** A known issue, and so skipped for as long as it shows: no query should fail for another beside it. */
    @Test
    void evenThenItShouldGetItsAnswer() {
        Trial trial = new Trial().table("t", 200_000, 400).on(SIZES, NODES, BUDGET, _ -> List.of(1));
        Client client =
                crowdOutAfterItsFirstRows(trial, () -> trial.cluster.node(0).turnAwayAQuery());
        assertThat(client.error())
                .as("paused-cursor-gets-53200 no longer shows. Remove its line in the README.")
                .isNotNull();
        assertThat(client.error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
        Assumptions.abort(
                "Known issue paused-cursor-gets-53200: " + client.error().getMessage());
    }

    private static Client crowdOutAfterItsFirstRows(Trial trial, Runnable everySecond) {
        Client client = trial.start(
                "SELECT a.x + b.x FROM t a JOIN (SELECT x FROM t WHERE x < 5000) b ON a.x / 40 = b.x",
                new QueryOptions(false, true, 0, Duration.ofSeconds(1)));
        trial.cluster.runUntil(() -> client.rows().size() > 50_000, 60 * SECOND);
        // A worker that has restarted must build its table again.
        trial.cluster.node(1).restart();
        MemoryBudget others = trial.cluster.node(1).occupy(BUDGET * 7 / 8);
        for (int second = 0; second < 90; second++) {
            everySecond.run();
            trial.cluster.runUntil(client::isOver, SECOND);
        }
        others.close();
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        return client;
    }

    @ParameterizedTest
    @ValueSource(ints = {NODES, 33})
    void aScanThatHasSentRowsOutlastsAFullGateway(int nodes) {
        Trial trial = new Trial().table("t", 200_000, 400).onRing(SIZES, nodes, BUDGET);
        Client client = trial.start("SELECT x FROM t", QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> !client.rows().isEmpty(), SECOND);
        SimulatedNode gateway = trial.cluster.node(0);
        List<MemoryBudget> others = new ArrayList<>();
        long until = trial.cluster.now() + 100 * MILLISECOND;
        trial.cluster.runUntil(
                () -> {
                    if (gateway.reservedBytes() < BUDGET) {
                        others.add(gateway.occupy(BUDGET - gateway.reservedBytes()));
                    }
                    return trial.cluster.now() > until;
                },
                SECOND);
        others.forEach(MemoryBudget::close);
        trial.cluster.runUntil(client::isOver, 60 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(Set.copyOf(client.rows()).size())
                .isEqualTo(client.rows().size())
                .isEqualTo(200_000);
    }

    /** Its seed is too large for the gateway, so it runs in rounds, each of which needs a little room there. */
    @Test
    void soDoesALargeRecursionThatHasSentAFew() {
        Trial trial = trial(ROWS);
        Client client = trial.start("""
                WITH RECURSIVE r(n, d) AS (SELECT x, 0 FROM t UNION SELECT n, d + 1 FROM r WHERE d < 4)
                SELECT d FROM r WHERE n + d = 9 AND d > 0""", QueryOptions.DEFAULT);
        trial.cluster.runUntil(() -> client.rows().size() > 1, 60 * SECOND);
        SimulatedNode gateway = trial.cluster.node(0);
        List<MemoryBudget> others = new ArrayList<>();
        trial.cluster.runUntil(
                () -> {
                    if (gateway.reservedBytes() < BUDGET) {
                        others.add(gateway.occupy(BUDGET - gateway.reservedBytes()));
                    }
                    return client.isOver();
                },
                2 * SECOND);
        others.forEach(MemoryBudget::close);
        trial.cluster.runUntil(client::isOver, 120 * SECOND);

        assertThat(client.error()).isNull();
        assertThat(client.rows()).hasSize(4).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aNodeThatCannotSpillLeavesItsWorkToOthers(int sick) {
        for (String sql : LARGE) {
            for (boolean hedging : List.of(true, false)) {
                Trial trial = trial(600_000);
                trial.cluster.node(sick).spills().fill();
                Client client = trial.start(sql, new QueryOptions(false, hedging, 0, Duration.ofSeconds(30)));
                trial.cluster.runUntil(client::isOver, 60 * SECOND);

                assertThat(client.error()).as(sql).isNull();
                assertThat(client.rows()).as(sql).containsExactly(List.of(600_000L));
            }
        }
    }

    @Test
    void ifNoNodeCanSpillTheErrorSaysSo() {
        Trial trial = trial(600_000);
        trial.cluster.nodes().forEach(node -> node.spills().fill());

        Client client = trial.run(LARGE.getLast());

        assertThat(client.error()).hasMessageContaining("the disk is full");
        assertThat(client.error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
    }

    private static Trial trial(int rows) {
        return new Trial().table("t", rows, rows / 500).onRing(SIZES, NODES, BUDGET);
    }

    private static List<Client> throughEveryNode(Trial trial, int each, String sql) {
        List<Client> clients = IntStream.range(0, each * NODES)
                .mapToObj(query ->
                        new Client(trial.cluster, query % NODES, trial.certify(sql), QueryOptions.DEFAULT, MILLISECOND))
                .toList();
        trial.cluster.runUntil(() -> clients.stream().allMatch(Client::isOver), 60 * SECOND);
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.error()).isNull())
                .allMatch(Client::isFinal);
        return clients;
    }
}
