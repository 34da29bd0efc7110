package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.explain.Figures;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With 48 nodes, the figures come through relays. */
class AnalysisTest {
    /** A maximum is idempotent, so an ordinary query would accept pieces that overlap. */
    private static final String MAXIMA = "SELECT x % 7, max(x + 1) FROM t WHERE x % 2 = 0 GROUP BY 1";

    @ParameterizedTest
    @ValueSource(ints = {12, 48})
    void retriesAndHedgesAreShownButTheirRowsCountOnce(int nodes) {
        Trial trial = trial(nodes);
        trial.cluster.node(7).pause(30 * MILLISECOND);
        trial.cluster.node(2).slowDown(20);
        trial.cluster.node(9).pause(SECOND);
        List<Figures> steps = measure(trial, MAXIMA, new QueryOptions(false, true, 0.3, Duration.ofSeconds(30), true));
        assertThat(steps).extracting(Figures::rows).endsWith(7L, 1000L, 1000L, 2000L);
        assertThat(steps.getLast().retries()).isPositive();
        assertThat(steps.getLast().hedges()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 48})
    void aPausedNodeShowsAsWaitingInTheScanAndTheBarrierOnly(int nodes) {
        Trial trial = trial(nodes);
        trial.cluster.node(7).pause(2 * SECOND);
        // A maximum might leave early, if the late rows could not beat it.
        String totals = MAXIMA.replace("max", "sum");
        List<Figures> steps = measure(trial, totals, new QueryOptions(false, false, 0, Duration.ofSeconds(30), true));
        assertThat(steps).extracting(step -> step.waitedNanos() > SECOND).endsWith(true, false, false, true);
    }

    /** The sizes send joins, groupings and recursions each way that they can go. */
    @Test
    void everyLayoutGivesFiguresAndTheSameAnswer() {
        Workload workload = new Workload(2, 24);
        Snapshot snapshot = workload.place(1, 8, false);
        List<Sizes> layouts =
                List.of(Sizes.USUAL, Trial.BROADCAST, new Sizes(20, 1000, 10, 0, 0, 0, 50, 200, Memory.USUAL));
        layouts.parallelStream()
                .forEach(sizes -> Workload.all().forEach(sql -> {
                    Plan plan = Plans.unshared(
                            workload.certify(sql, snapshot, false).plan());
                    var cluster = new SimulatedCluster(
                            1, 8, workload.dataset, snapshot, sizes, SimulatedCluster.Network.RELIABLE);
                    QueryOptions options = new QueryOptions(false, true, 0.1, Duration.ofSeconds(30), true);
                    Client client =
                            new Client(cluster, 0, Certifier.certify(plan, snapshot, false), options, MILLISECOND);
                    assertThat(cluster.runUntil(client::isFinal, 60 * SECOND))
                            .as(sql)
                            .isTrue();
                    assertThat(Scenario.bag(client.rows())).as(sql).isEqualTo(Scenario.bag(workload.answer(sql)));
                    assertThat(client.figures(plan).orElseThrow().rows())
                            .as(sql)
                            .isEqualTo(client.rows().size());
                    assertThat(steps(plan)
                                    .filter(step -> client.figures(step).isEmpty())
                                    .map(Object::getClass))
                            .as(sql)
                            .isEmpty();
                }));
    }

    @Test
    void anOrdinaryQueryIsNotMeasured() {
        Trial trial = trial(12);
        Certificate certificate = trial.certify(MAXIMA);
        Client client = new Client(trial.cluster, 0, certificate, QueryOptions.DEFAULT, MILLISECOND);
        assertThat(trial.cluster.runUntil(client::isFinal, SECOND)).isTrue();
        assertThat(client.figures(certificate.plan())).isEmpty();
    }

    /** From the top down. */
    private static List<Figures> measure(Trial trial, String sql, QueryOptions options) {
        Certificate certificate = trial.certify(sql);
        Client client = new Client(trial.cluster, 0, certificate, options, MILLISECOND);
        assertThat(trial.cluster.runUntil(client::isFinal, 20 * SECOND)).isTrue();
        return steps(certificate.plan())
                .map(step -> client.figures(step).orElseThrow())
                .toList();
    }

    private static Stream<Plan> steps(Plan plan) {
        return Stream.concat(Stream.of(plan), plan.inputs().stream().flatMap(AnalysisTest::steps));
    }

    private static Trial trial(int nodes) {
        return new Trial().table("t", 2000, 96).on(Trial.BROADCAST, nodes, segment -> {
            int first = segment.partition() % nodes;
            return List.of(first, first ^ 1, first ^ 2);
        });
    }
}
