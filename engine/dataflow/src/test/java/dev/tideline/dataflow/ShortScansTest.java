package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.ManyMachines.Outcome;
import dev.tideline.dataflow.ManyMachines.Shape;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When every machine's host is busy for a while, questions to the late ones would only keep it busy for longer. */
class ShortScansTest {
    private static final int NODES = 64;
    private static final int QUERIES = 60;
    private static final List<Shape> MIX = List.of(Shape.FILTER, Shape.FEW_GROUPS);

    private final ManyMachines machines = new ManyMachines(NODES);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aBusySpellDoesNotMultiplyTheMessages() {
        machines.run(MIX, 32, 2, 16);
        Outcome calm = machines.run(MIX, QUERIES, 2, 16);
        for (int node = 0; node < NODES; node++) {
            stopLater(node);
        }
        machines.cluster.runUntil(() -> false, SECOND);
        Outcome busy = machines.run(MIX, QUERIES, 2, 16);
        System.out.printf("calm: %s%nbusy: %s%n", calm, busy);

        assertThat(count(calm, "Ping", "Recall")).isLessThan(QUERIES * NODES / 8);
        assertThat(count(busy, "Ping", "Recall")).isLessThan(QUERIES * NODES / 2);
    }

    private static long count(Outcome outcome, String... kinds) {
        return Stream.of(kinds)
                .mapToLong(kind -> outcome.messages().getOrDefault(kind, 0L))
                .sum();
    }

    private void stopLater(int node) {
        machines.cluster.after(random.nextLong(20 * MILLISECOND, 120 * MILLISECOND), () -> {
            machines.cluster.node(node).stop(random.nextLong(5 * MILLISECOND, 50 * MILLISECOND));
            stopLater(node);
        });
    }
}
