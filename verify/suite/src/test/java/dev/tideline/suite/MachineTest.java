package dev.tideline.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.suite.Weights.Weight;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class MachineTest {
    private final Machine machine = new Machine(2, 4);

    @Test
    void jobsThatFitRunTogether() throws Exception {
        var meeting = new CyclicBarrier(2);
        Future<Integer> first = machine.start(new Weight(1, 2, Weights.Kind.PLAIN), meeting::await);
        Future<Integer> second = machine.start(new Weight(1, 2, Weights.Kind.PLAIN), meeting::await);
        assertThat(first.get()).isNotEqualTo(second.get());
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 4", "16, 16"})
    void aJobWaitsForItsCoresAndItsMemory(int cores, int gigabytes) throws Exception {
        var firstHasEnded = new AtomicBoolean();
        var _ = machine.start(new Weight(1, 1, Weights.Kind.PLAIN), () -> {
            Thread.sleep(200);
            return firstHasEnded.getAndSet(true);
        });
        assertThat(machine.start(new Weight(cores, gigabytes, Weights.Kind.PLAIN), firstHasEnded::get)
                        .get())
                .isTrue();
    }
}
