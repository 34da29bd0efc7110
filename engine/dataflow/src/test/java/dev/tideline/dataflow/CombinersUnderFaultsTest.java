package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holders, combiners and reducers of a shuffle in two hops die or pause at any moment. Each answer must be the healthy one. */
class CombinersUnderFaultsTest {
    private static final int NODES = 48;
    private static final int RUNS = Integer.getInteger("seeds", 20);

    @ParameterizedTest
    @EnumSource(names = {"MANY_GROUPS", "JOIN"})
    void everyRowIsCountedOnce(Shape shape) {
        ManyMachines machines = new ManyMachines(NODES);
        long healthyNanos = machines.alone(shape, 2).millis().getFirst() * MILLISECOND;
        machines.options = new QueryOptions(false, true, 0.02, Duration.ofSeconds(30));
        SplittableRandom random = new SplittableRandom(1);
        // The join has too few combiners for relays, and only relays are rerouted.
        String signOfLoss = shape == Shape.JOIN ? "Stalled" : "Reroute";
        long losses = 0;
        for (int run = 0; run < RUNS; run++) {
            int[] victims = random.ints(0, NODES - 1).distinct().limit(5).toArray();
            for (int turn = 0; turn < victims.length; turn++) {
                SimulatedNode node = machines.cluster.node(victims[turn]);
                long pause = random.nextLong(300 * MILLISECOND);
                machines.cluster.after(
                        random.nextLong(healthyNanos * 3 / 2), turn < 2 ? node::crash : () -> node.pause(pause));
            }
            Outcome outcome = machines.alone(shape, 1);
            losses += outcome.messages().getOrDefault(signOfLoss, 0L);
            machines.cluster.runUntil(() -> false, SECOND);
            machines.cluster.node(victims[0]).restart();
            machines.cluster.node(victims[1]).restart();
        }
        assertThat(losses).isPositive();
    }
}
