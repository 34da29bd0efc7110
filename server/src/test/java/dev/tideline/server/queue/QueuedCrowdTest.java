package dev.tideline.server.queue;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Users;
import dev.tideline.dataflow.ManyMachines;
import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import dev.tideline.dataflow.ManyMachines.Ticket;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real queues and the real engines on simulated one-core machines, which pay for the messages of both. */
class QueuedCrowdTest {
    private static final int NODES = 64;
    private static final int CLIENTS = 400;
    private static final int SEATS = 32;
    private static final List<Integer> CONTROLLERS = List.of(4, 3, 2);
    private static final List<Shape> MIX = List.of(Shape.FILTER, Shape.FEW_GROUPS, Shape.FEW_GROUPS, Shape.MANY_GROUPS);
    private static final double ROOFLINE = 3600.0 * SECOND / ManyMachines.SCAN_NANOS;

    private final ManyMachines machines = new ManyMachines(NODES);
    private final SimulatedCluster cluster = machines.cluster;
    private final List<QueryQueue> queues = IntStream.range(0, NODES)
            .mapToObj(node -> new QueryQueue(new Machine(node), 1L << 30))
            .toList();
    private final Set<Slot> seated = new HashSet<>();
    private int mostSeated;
    private long queries;

    @Test
    void fromAColdStartItFillsTheSeatsAndNoMore() {
        Outcome crowd = run();

        assertThat(crowd.perHour()).isGreaterThan(0.5 * ROOFLINE);
        assertThat(mostSeated).isBetween(SEATS, SEATS * 3 / 2);
    }

    @Test
    void itGoesOnWhenAControllerLosesPowerAndAMachineSlows() {
        cluster.after(3 * SECOND, () -> {
            cluster.node(CONTROLLERS.getFirst()).crash();
            cluster.node(20).slowDown(20);
        });
        Outcome crowd = run();

        assertThat(crowd.perHour()).isGreaterThan(0.4 * ROOFLINE);
        assertThat(mostSeated).isLessThanOrEqualTo(SEATS * 3 / 2);
    }

    /** The odd nodes are the gateways. */
    private Outcome run() {
        machines.queue = this::ask;
        Outcome crowd = machines.run(MIX, 600, CLIENTS, NODES / 2);
        System.out.printf("%d seated: %s%n", mostSeated, crowd);
        return crowd;
    }

    private Ticket ask(int gateway) {
        Slot slot = new Slot(
                ++queries,
                1,
                new QueryCost(QuerySize.LARGE, 1_000_000),
                new EagerClient(),
                cluster::now,
                cluster.now() / 1000);
        queues.get(gateway).join(slot);
        return new Ticket(() -> isSeated(slot), () -> {
            seated.remove(slot);
            queues.get(gateway).leave(slot);
        });
    }

    private boolean isSeated(Slot slot) {
        if (slot.isWaiting() || !slot.await(Duration.ZERO)) {
            return false;
        }
        seated.add(slot);
        mostSeated = Math.max(mostSeated, seated.size());
        return true;
    }

    private record EagerClient() implements Slot.Occupant {
        @Override
        public boolean waitsForClient() {
            return false;
        }

        @Override
        public boolean isStranded() {
            return false;
        }

        @Override
        public long processorNanos() {
            return 0;
        }
    }

    private final class Machine implements QueueHost {
        private final int self;

        Machine(int self) {
            this.self = self;
        }

        @Override
        public int self() {
            return self;
        }

        @Override
        public int nodeCount() {
            return NODES;
        }

        @Override
        public long nanos() {
            return cluster.now();
        }

        @Override
        public long lagNanos() {
            return cluster.node(self).lagNanos();
        }

        @Override
        public Users limits() {
            return new Users(Map.of(), List.of());
        }

        @Override
        public List<Integer> controllers() {
            return CONTROLLERS;
        }

        @Override
        public GatewayReports.Presence presence(int node) {
            return GatewayReports.Presence.UP;
        }

        @Override
        public void after(long nanos, Runnable task) {
            cluster.node(self).controlAfter(nanos, task);
        }

        @Override
        public void send(int node, Note note) {
            cluster.node(self)
                    .tell(
                            cluster.node(node),
                            NetworkedQueueHost.NOTES.encode(note),
                            () -> queues.get(node).receive(self, note));
        }
    }
}
