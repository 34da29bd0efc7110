package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StoreFailuresTest {
    private static final List<Integer> REPLICAS = List.of(0, 1, 2);

    private final StoreFailures failures = new StoreFailures(10 * SECOND);

    @Test
    void oneFailureAfterALongWaitForInputIsNotTheEnd() {
        REPLICAS.forEach(node -> failures.failed(node, 0));
        failures.failed(0, 60 * SECOND);
        assertThat(failures.isHopeless(REPLICAS)).isFalse();

        failures.failed(1, 61 * SECOND);
        failures.failed(2, 61 * SECOND);
        assertThat(failures.isHopeless(REPLICAS)).isTrue();
    }

    @Test
    void aSuccessStartsEveryClockAgain() {
        REPLICAS.forEach(node -> failures.failed(node, 0));
        failures.succeeded();
        REPLICAS.forEach(node -> failures.failed(node, 60 * SECOND));
        assertThat(failures.isHopeless(REPLICAS)).isFalse();
    }
}
