package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.SplittableRandom;

/** Two nodes die at any time up to a few seconds in, and others are slowed and cut off. The gateway is spared. */
final class Mishaps {
    private Mishaps() {}

    /** @param leastSpanMillis each comes within this time, or within up to 128 times as long */
    static void schedule(SimulatedCluster cluster, SplittableRandom random, long leastSpanMillis) {
        for (int fault = 0; fault < 6; fault++) {
            SimulatedNode node = cluster.node(1 + random.nextInt(cluster.nodes().size() - 1));
            cluster.after(
                    random.nextLong((leastSpanMillis << random.nextInt(8)) * MILLISECOND),
                    switch (fault) {
                        case 0 -> node::crash;
                        case 1 -> random.nextBoolean() ? node::crash : node::loseDisk;
                        case 2 -> () -> node.slowDown(20);
                        case 3 -> () -> node.pause(700 * MILLISECOND);
                        case 4 -> () -> node.cutOutgoing(95 * MILLISECOND);
                        default -> node::restart;
                    });
        }
    }
}
