package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.simulation.Overheads;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A crowd on a cold cluster, where each connection takes up to two seconds to open. */
class SlowDialsTest {
    @Test
    void aNodeThatIsBeingDialledIsNotTakenForDead() {
        ManyMachines machines = new ManyMachines(64, Overheads.SMALL_MACHINES.connectingWithin(2 * SECOND));
        // Without hedges, a second attempt means that some node was given up.
        machines.options = new QueryOptions(false, false, 0, Duration.ofSeconds(30));
        Outcome cold = machines.run(List.of(Shape.FEW_GROUPS, Shape.FILTER, Shape.MANY_GROUPS), 24, 8, 8);
        System.out.println(cold);

        assertThat(cold.retries()).isZero();
        assertThat(cold.hedges()).isZero();
    }
}
