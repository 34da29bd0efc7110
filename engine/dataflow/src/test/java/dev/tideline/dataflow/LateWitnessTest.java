package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A semi join's row leaves with its first witness, and a late partition's witnesses do not send it again. */
class LateWitnessTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1000})
    void eachRowLeavesOnce(long mostBroadcastRows) {
        Sizes sizes = new Sizes(20, 1000, 1000, 0, 0, mostBroadcastRows, 20, 1 << 16, Memory.USUAL);
        Trial trial = new Trial().table("l", 200, 5).table("r", 150, 5).on(sizes);
        List.of(3, 4, 5).forEach(node -> trial.cluster.node(node).pause(3 * SECOND));
        Client client = trial.start("""
                SELECT x FROM l WHERE EXISTS (SELECT 1 FROM r WHERE r.x / 10 = l.x / 10 AND r.x > l.x)
                    AND EXISTS (SELECT 1 FROM r WHERE r.x / 3 = l.x / 3 AND r.x >= l.x)""", new QueryOptions(false, true, 0.3, Duration.ofSeconds(30)));

        trial.cluster.runUntil(client::isOver, 2 * SECOND);
        assertThat(client.isOver()).isFalse();
        assertThat(client.rows()).hasSizeGreaterThan(50);

        trial.cluster.runUntil(client::isOver, 30 * SECOND);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 150)
                        .filter(x -> x % 10 < 9)
                        .mapToObj(x -> List.<Object>of(x))
                        .toList());
    }
}
