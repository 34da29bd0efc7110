package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that pause for their collectors, lose some speed, or are throttled, and telling those apart. In simulated time. */
class UnevenNodesTest {
    private static final String SCAN = "SELECT max(x + y) FROM t";
    private static final String JOIN = "SELECT count(*), max(b.x) FROM t a JOIN t b ON a.x = b.y";

    private record Outcome(long nanos, Client client, SimulatedCluster cluster) {}

    /** Half a node of eight is 1.07 at best. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400})
    void idleNodesTakeTheQueueOfOneThatHasLostHalfItsSpeed(int moment) {
        Outcome healthy = run(SCAN, _ -> {});
        Outcome hindered = run(
                SCAN,
                cluster -> cluster.after(
                        moment * MILLISECOND, () -> cluster.node(3).slowDown(2)));

        assertThat(hindered.client().rows()).isEqualTo(healthy.client().rows());
        assertThat(hindered.client().counts().hedges()).isZero();
        assertThat((double) hindered.nanos() / healthy.nanos()).isLessThan(1.2);
    }

    /** Such a node is late enough to be hedged as well. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400})
    void oneThatIsFourTimesSlowerCostsLittleMore(int moment) {
        Outcome healthy = run(SCAN, _ -> {});
        Outcome hindered = run(
                SCAN,
                cluster -> cluster.after(
                        moment * MILLISECOND, () -> cluster.node(3).slowDown(4)));
        assertThat(hindered.client().rows()).isEqualTo(healthy.client().rows());
        assertThat((double) hindered.nanos() / healthy.nanos()).isLessThan(1.2);
    }

    /** Pauses on two nodes teach the gateway to excuse long waits, which must not shelter a third that is throttled. */
    @ParameterizedTest
    @ValueSource(ints = {900, 1300, 1700, 2100, 2500})
    void aThrottledNodeIsNotMistakenForACollector(int moment) {
        Consumer<SimulatedCluster> collections = cluster -> {
            collect(cluster, 1, 200, 450);
            collect(cluster, 2, 250, 450);
        };
        Outcome healthy = run(JOIN, collections);
        Outcome hindered = run(
                JOIN,
                collections.andThen(cluster ->
                        cluster.after(moment * MILLISECOND, () -> EightNodes.throttle(cluster, cluster.node(5)))));

        assertThat(hindered.client().rows()).isEqualTo(healthy.client().rows());
        assertThat((double) hindered.nanos() / healthy.nanos()).isLessThan(1.25);
    }

    @Test
    void frequentCollectionsAreNotMistakenForThrottling() {
        Outcome outcome =
                run(JOIN, cluster -> IntStream.range(0, 6).forEach(turn -> collect(cluster, 4, 150 + turn * 150, 70)));

        assertThat(outcome.client().counts().hedges()).isZero();
    }

    /** At some of these moments it is out of favour just when reducers are chosen. A reducer's traffic is twice a holder's. */
    @ParameterizedTest
    @ValueSource(ints = {1450, 1550, 1650, 1750})
    void aNodeThatPausesAtTheEndOfTheScanStillReduces(int moment) {
        SimulatedCluster cluster =
                run(JOIN, nodes -> collect(nodes, 4, moment, 150)).cluster();

        double share = (double) cluster.node(4).takeTraffic().bytes()
                / cluster.node(3).takeTraffic().bytes();
        assertThat(share).isGreaterThan(0.7);
    }

    /** As when a shuffle fills the network. No node is worse than its peers, though now one looks so and now another. */
    @Test
    void unrestEverywhereIsBlamedOnNobody() {
        Outcome outcome = run(JOIN, cluster -> unsettle(cluster, _ -> true));

        assertThat(outcome.client().counts().hedges()).isLessThan(50);
    }

    /** No peer is calm enough to convict it by, but it knows itself that it was stopped. */
    @ParameterizedTest
    @ValueSource(ints = {3000, 3300, 3600, 3900})
    void aNodeThatIsStoppedAmidUnrestSaysSo(int moment) {
        Trial trial = EightNodes.trial(0);
        SimulatedCluster cluster = trial.cluster;
        unsettle(cluster, node -> node != 5);
        keepStopping(cluster, 5, moment);
        Client client = trial.start(JOIN, new QueryOptions(false, true, 0, Duration.ofSeconds(30)));

        // Its pieces cover about 190 splits.
        assertThat(cluster.runUntil(() -> client.counts().hedges() > 100, 60 * SECOND))
                .isTrue();
        assertThat(cluster.now() / MILLISECOND - moment).isBetween(100L, 300L);
    }

    /** The scan takes 1.6 s, and the node has delivered about 60 splits when its trouble begins. */
    @Test
    void whatAStoppedNodeHoldsIsMadeAgainWhileTheScanGoesOn() {
        Trial trial = EightNodes.trial(0);
        keepStopping(trial.cluster, 5, 700);
        Client client = trial.start(JOIN, new QueryOptions(false, true, 0, Duration.ofSeconds(30)));

        trial.cluster.runUntil(client::isOver, 1200 * MILLISECOND);
        long early = client.counts().hedges();
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();

        assertThat(client.counts().hedges() - early).isLessThan(20);
    }

    /** A full join cannot share out a key. Each further attempt would fetch half of the shuffle, and spill it. */
    @Test
    void aReducerThatHasAHotKeyIsNotTakenForSlow() {
        Outcome outcome = run(
                "SELECT count(*), max(a.x + b.x) FROM (SELECT x, CASE WHEN x % 2 = 0 THEN 1 ELSE y END AS y FROM t) a FULL JOIN t b ON a.y = b.x",
                _ -> {});

        assertThat(outcome.client().counts().hedges()).isZero();
    }

    @Test
    void oneStopIsNotThrottling() {
        Outcome outcome = run(
                JOIN,
                cluster ->
                        cluster.after(500 * MILLISECOND, () -> cluster.node(5).stop(95 * MILLISECOND)));

        assertThat(outcome.client().counts().hedges()).isZero();
    }

    private static void keepStopping(SimulatedCluster cluster, int node, int fromMillis) {
        cluster.after(fromMillis * MILLISECOND, () -> cluster.node(node).slowDown(20));
        for (int at = fromMillis; at < 10_000; at += 100) {
            cluster.after(at * MILLISECOND, () -> cluster.node(node).stop(95 * MILLISECOND));
        }
    }

    private static void unsettle(SimulatedCluster cluster, IntPredicate nodes) {
        Random random = new Random(1);
        for (int node = 1; node < EightNodes.NODES; node++) {
            for (int at = 0, length; at < 6000 && nodes.test(node); at += length + random.nextInt(60)) {
                length = 20 + random.nextInt(50);
                collect(cluster, node, at, length);
            }
        }
    }

    private static void collect(SimulatedCluster cluster, int node, int atMillis, int forMillis) {
        cluster.after(atMillis * MILLISECOND, () -> cluster.node(node).pause(forMillis * MILLISECOND));
    }

    private static Outcome run(String sql, Consumer<SimulatedCluster> trouble) {
        Trial trial = EightNodes.trial(0);
        trouble.accept(trial.cluster);
        Client client = trial.start(sql, new QueryOptions(false, true, 0, Duration.ofSeconds(30)));
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        return new Outcome(trial.cluster.now(), client, trial.cluster);
    }
}
