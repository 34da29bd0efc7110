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
import org.junit.jupiter.params.provider.CsvSource;

/** Holders, combiners and reducers of a shuffle in two hops die or pause at any moment. Each answer must be the healthy one. */
class CombinersUnderFaultsTest {

    private static final int RUNS = Integer.getInteger("seeds", 20);

    /** @param newList the message that says where pieces were made again. On 48 nodes, there are too few combiners for relays */
    @ParameterizedTest
    @CsvSource({
        "MANY_GROUPS, 48, " + ManyMachines.NEW_LIST,
        "MANY_GROUPS, 128, Reroute",
        "JOIN, 48, " + ManyMachines.NEW_LIST,
        "JOIN, 80, Reroute"
    })
    void everyRowIsCountedOnce(Shape shape, int nodes, String newList) {
        ManyMachines machines = new ManyMachines(nodes);
        long healthyNanos = machines.alone(shape, 2).millis().getFirst() * MILLISECOND;
        machines.options = new QueryOptions(false, true, 0.02, Duration.ofSeconds(30));
        SplittableRandom random = new SplittableRandom(1);
        long reroutes = 0;
        for (int run = 0; run < RUNS; run++) {
            int[] victims = random.ints(0, nodes - 1).distinct().limit(5).toArray();
            for (int turn = 0; turn < victims.length; turn++) {
                SimulatedNode node = machines.cluster.node(victims[turn]);
                long pause = random.nextLong(300 * MILLISECOND);
                machines.cluster.after(
                        random.nextLong(healthyNanos * 3 / 2), turn < 2 ? node::crash : () -> node.pause(pause));
            }
            Outcome outcome = machines.alone(shape, 1);
            reroutes += outcome.messages().getOrDefault(newList, 0L);
            machines.cluster.runUntil(() -> false, SECOND);
            machines.cluster.node(victims[0]).restart();
            machines.cluster.node(victims[1]).restart();
        }
        assertThat(reroutes).isPositive();
    }
}
