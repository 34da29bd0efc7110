package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.simulation.Traffic;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A node whose core an older query holds hands a short scan back, before its relay would ask for it. */
class FullForAMomentTest {
    private static final int NODES = 48;
    private static final List<Shape> MIX = List.of(Shape.FILTER, Shape.FEW_GROUPS);

    @Test
    void shortScansDoNotWaitForAnOlderQuery() {
        Outcome calm = run(false);
        Outcome hindered = run(true);
        System.out.printf("calm: %s%nhindered: %s%n", calm, hindered);

        assertThat(ninetieth(hindered)).isLessThan(ninetieth(calm) + 60);
        assertThat((double) hindered.mean(Traffic::scanNanos) / calm.mean(Traffic::scanNanos))
                .isLessThan(1.01);
    }

    private static long ninetieth(Outcome outcome) {
        return outcome.millis().get(outcome.millis().size() * 9 / 10);
    }

    /** Of the nodes, one or two at a time are full. */
    private static Outcome run(boolean hindered) {
        ManyMachines machines = new ManyMachines(NODES);
        machines.cluster.serveBySeniority();
        machines.run(MIX, 48, 5, 16);
        SplittableRandom random = new SplittableRandom(1);
        for (long at = 0; hindered && at < 10 * SECOND; at += 250 * MILLISECOND) {
            int node = random.nextInt(NODES);
            machines.cluster.after(at, () -> machines.cluster.node(node).runAnOlderQuery(400 * MILLISECOND));
        }
        return machines.run(MIX, 100, 5, 16);
    }
}
