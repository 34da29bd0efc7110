package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.simulation.CountingSteps;
import dev.tideline.dataflow.simulation.Traffic;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** No event may cost a coordinator more in a larger cluster, and no node may hear from all the others. */
@ExtendWith(CountingSteps.class)
class CoordinationCostTest {
    private static final int FEW = 64;
    private static final int MANY = 1000;
    private static final double GROWTH = (double) MANY / FEW;

    /** A tree and a grid both have about √n neighbours. */
    private static final double ROOT_GROWTH = Math.sqrt(GROWTH);

    @Test
    void oneQueryOnAThousandNodes() {
        Map<Shape, Outcome> few = eachAlone(FEW);
        eachAlone(MANY).forEach((shape, large) -> {
            Outcome small = few.get(shape);
            String what = "%s%n%s%n%s".formatted(shape, small, large);
            assertThat(large.hedges()).as(what).isLessThan(large.tasks() / 500);
            assertThat(large.most(Traffic::messages))
                    .as(what)
                    .isLessThan(times(ROOT_GROWTH, small.most(Traffic::messages)));
            assertThat(large.most(Traffic::peers)).as(what).isLessThan(times(ROOT_GROWTH, small.most(Traffic::peers)));
            assertThat(large.mean(Traffic::steps)).as(what).isLessThan(times(2, small.mean(Traffic::steps)));
            // The gateway's ledger has a bit for each split, and a shuffle a line for each holder.
            assertThat(large.gateway().steps())
                    .as(what)
                    .isLessThan(times(GROWTH, small.gateway().steps()));
            assertThat(large.gateway().bytes())
                    .as(what)
                    .isLessThan(times(GROWTH, small.gateway().bytes()));
            assertThat(large.millis().getLast())
                    .as(what)
                    .isLessThan(times(ROOT_GROWTH, small.millis().getLast()));
        });
    }

    @Test
    void aCrowdKeepsToTheGridAndSaysLittle() {
        ManyMachines machines = new ManyMachines(128);
        machines.collectEvery(3 * SECOND);
        List<Shape> mix = List.of(Shape.FILTER, Shape.FEW_GROUPS, Shape.FEW_GROUPS, Shape.MANY_GROUPS);
        Outcome cold = machines.run(mix, 32, 16, 32);
        Outcome warm = machines.run(mix, 64, 16, 32);
        System.out.printf("cold: %s%nwarm: %s%n", cold, warm);

        double roofline = 3600.0 * SECOND / ManyMachines.SCAN_NANOS;
        assertThat(warm.perHour()).isGreaterThan(0.48 * roofline);
        assertThat(warm.mean(Traffic::messages) / warm.millis().size()).isLessThan(20);
        assertThat(warm.mean(Traffic::packets) / warm.millis().size()).isLessThan(14);
        assertThat(warm.most(Traffic::scanNanos)).isLessThan(times(1.4, warm.mean(Traffic::scanNanos)));
        // Its cell and its column are 22.
        assertThat(cold.mean(Traffic::peers)).isLessThan(36);
    }

    /** The first of each opens the connections. */
    private static Map<Shape, Outcome> eachAlone(int nodes) {
        ManyMachines machines = new ManyMachines(nodes);
        Map<Shape, Outcome> outcomes = new EnumMap<>(Shape.class);
        for (Shape shape : Shape.values()) {
            machines.alone(shape, 1);
            machines.cluster.runUntil(() -> false, SECOND);
            outcomes.put(shape, machines.alone(shape, 1));
            System.out.printf("%d nodes, %s: %s%n", nodes, shape, outcomes.get(shape));
        }
        return outcomes;
    }

    private static long times(double factor, long count) {
        return (long) (factor * count);
    }
}
