package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node takes its turn at looking slow, as when all are collecting and spilling. In simulated time. */
class BusyClusterTest {
    private static final String JOIN = "SELECT count(*), max(b.x) FROM t a JOIN t b ON a.x = b.y";
    private static final int SCANNED_SPLITS = 2 * 768;

    private record Outcome(long nanos, Client client) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void falseAlarmsRedoLessThanHalfOfTheShuffle(int seed) {
        Outcome patient = run(seed, false, _ -> {});
        Outcome hedged = run(seed, true, _ -> {});

        System.out.printf(
                "Seed %d: %d hedges, and %.2f times the patient time%n",
                seed, hedged.client().counts().hedges(), (double) hedged.nanos() / patient.nanos());
        assertThat(hedged.client().rows()).isEqualTo(patient.client().rows());
        assertThat(hedged.client().counts().hedges()).isLessThan(SCANNED_SPLITS / 2);
        assertThat((double) hedged.nanos() / patient.nanos()).isLessThan(1.15);
    }

    /** By then the query has spent its budget on false alarms. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNodeThatStaysSlowIsStillGivenUp(int seed) {
        Outcome busy = run(seed, true, _ -> {});
        Outcome hindered = run(
                seed,
                true,
                cluster -> cluster.after(busy.nanos() * 2 / 3, () -> EightNodes.throttle(cluster, cluster.node(5))));

        System.out.printf(
                "Seed %d: %d ms busy, and %.2f times that with a slow node%n",
                seed, busy.nanos() / MILLISECOND, (double) hindered.nanos() / busy.nanos());
        assertThat(hindered.client().rows()).isEqualTo(busy.client().rows());
        assertThat((double) hindered.nanos() / busy.nanos()).isLessThan(1.35);
    }

    private static Outcome run(int seed, boolean hedging, Consumer<SimulatedCluster> trouble) {
        Trial trial = EightNodes.trial(seed);
        SimulatedCluster cluster = trial.cluster;
        Random random = new Random(seed);
        for (long at = 0; at < 60 * SECOND; at += 250 * MILLISECOND) {
            // Node 5 is left out, so that a test can keep it slow.
            SimulatedNode node = cluster.node(new int[] {1, 2, 3, 4, 6, 7}[random.nextInt(6)]);
            cluster.after(at, () -> node.slowDown(20));
            cluster.after(at + 400 * MILLISECOND, () -> node.slowDown(1));
        }
        trouble.accept(cluster);
        Client client = trial.start(JOIN, new QueryOptions(false, hedging, 0, Duration.ofSeconds(30)));
        assertThat(cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        return new Outcome(cluster.now(), client);
    }
}
