package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.simulation.Overheads;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A tenth of the machines lose a third of their time to their hosts, in stops of 10 to 70 ms. */
class UnsteadyMachinesTest {
    /** A relay, a stand-in and four seats. */
    private static final List<Integer> UNSTEADY = List.of(5, 15, 22, 32, 40, 57);

    private final ManyMachines machines = new ManyMachines(64);
    private final SplittableRandom random = new SplittableRandom(1);
    private boolean hostsAreCrowded = true;

    @Test
    void shufflesKeepOffThemUntilTheyRecover() {
        Outcome healthy = machines.alone(Shape.MANY_GROUPS, 10);
        UNSTEADY.forEach(this::stopLater);
        machines.cluster.runUntil(() -> false, 5 * SECOND);
        machines.alone(Shape.MANY_GROUPS, 5);
        Outcome unsteady = machines.alone(Shape.MANY_GROUPS, 40);
        System.out.printf("healthy: %s%nunsteady: %s%n", healthy, unsteady);

        assertThat(unsteady.hedges()).isZero();
        assertThat(unsteady.millis().getLast()).isLessThan(healthy.millis().getFirst() * 5 / 4 + 25);

        hostsAreCrowded = false;
        machines.cluster.runUntil(() -> false, 20 * SECOND);
        Outcome recovered = machines.alone(Shape.MANY_GROUPS, 10);
        assertThat(recovered.nodes().get(UNSTEADY.getFirst()).scanNanos()).isPositive();
    }

    @Test
    void collectionsMakeNoPieceAgain() {
        machines.alone(Shape.MANY_GROUPS, 3);
        machines.collectEvery(3 * SECOND);
        Outcome collecting = machines.alone(Shape.MANY_GROUPS, 40);
        System.out.printf("collecting: %s%n", collecting);

        assertThat(collecting.messages()).doesNotContainKey("Unserved");
    }

    @Test
    void aCrowdKeepsOffThemToo() {
        List<Shape> mix = List.of(Shape.FILTER, Shape.FEW_GROUPS, Shape.MANY_GROUPS);
        machines.run(mix, 50, 6, 16);
        Outcome healthy = machines.run(mix, 200, 6, 16);
        UNSTEADY.forEach(this::stopLater);
        machines.cluster.runUntil(() -> false, 5 * SECOND);
        machines.run(mix, 100, 6, 16);
        Map<Integer, Long> worstByGateway = new TreeMap<>();
        machines.queue = gateway -> {
            long askedAt = machines.cluster.now();
            return new ManyMachines.Ticket(
                    () -> true, () -> worstByGateway.merge(gateway, machines.cluster.now() - askedAt, Math::max));
        };
        Outcome unsteady = machines.run(mix, 200, 6, 16);
        System.out.printf("a healthy crowd: %s%nunsteady: %s%n", healthy, unsteady);
        // The working day's limits. No scheduler can keep a query off its own gateway.
        assertThat(worstByGateway)
                .hasSize(16)
                .allSatisfy((gateway, nanos) -> assertThat(nanos / MILLISECOND)
                        .isLessThan(healthy.millis().getLast() * 5 / 4 + (UNSTEADY.contains(gateway) ? 200 : 25)));
    }

    @Test
    void workIsNotTakenBackInScraps() {
        ManyMachines larger = new ManyMachines(64, Overheads.SMALL_MACHINES, 5);
        larger.varySpeedsEvery(SECOND);
        larger.alone(Shape.FEW_GROUPS, 5);
        Outcome uneven = larger.alone(Shape.FEW_GROUPS, 40);
        System.out.printf("uneven: %s%n", uneven);
        assertThat(uneven.messages().get("Recall")).isBetween(40L, 40L * 48);
    }

    private void stopLater(int node) {
        machines.cluster.after(random.nextLong(70 * MILLISECOND, 170 * MILLISECOND), () -> {
            if (hostsAreCrowded) {
                machines.cluster.node(node).stop(random.nextLong(10 * MILLISECOND, 70 * MILLISECOND));
                stopLater(node);
            }
        });
    }
}
