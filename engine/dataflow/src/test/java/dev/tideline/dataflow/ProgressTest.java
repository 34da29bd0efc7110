package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.simulation.Client;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same is shown whether the gateway schedules the work itself, or hears of it from relays. */
class ProgressTest {
    private static final String SUM = "SELECT sum(x) FROM t";
    private static final int PARTITIONS = 96;

    @ParameterizedTest
    @ValueSource(ints = {12, 48})
    void aPausedNodeIsNamedWithThePartitionsThatItOwes(int nodes) {
        Trial trial = trial(nodes);
        trial.cluster.node(7).pause(800 * MILLISECOND);
        Client client = trial.start(SUM, new QueryOptions(false, false, 0, Duration.ofSeconds(30)));
        trial.cluster.runUntil(client::isOver, 600 * MILLISECOND);

        Progress.Read waiting = client.progress().reads().getFirst();
        assertThat(waiting.delays()).extracting(Delay::node).containsExactly(7);
        List<Integer> owed = waiting.delays().getFirst().partitions();
        assertThat(owed).isNotEmpty().allMatch(partition -> waiting.counted()[partition] == 0);
        assertThat(waiting.partitionsCounted()).isBetween(PARTITIONS / 2, PARTITIONS - owed.size());

        trial.cluster.runUntil(client::isOver, 10 * SECOND);
        assertThat(client.progress().reads().getFirst().partitionsCounted()).isEqualTo(PARTITIONS);
        assertThat(client.progress().reads().getFirst().delays()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 48})
    void aHedgeIsRememberedAfterTheEnd(int nodes) {
        Trial trial = trial(nodes);
        trial.cluster.node(7).pause(SECOND);
        Delay hedge = trial.run(SUM).progress().reads().getFirst().hedged().getFirst();
        assertThat(hedge.node()).isEqualTo(7);
        assertThat(hedge.alsoAsked()).isNotEmpty().isSubsetOf(4, 5, 6);
    }

    private static Trial trial(int nodes) {
        return new Trial().table("t", 2000, PARTITIONS).on(Trial.BROADCAST, nodes, segment -> {
            int first = segment.partition() % nodes;
            return List.of(first, first ^ 1, first ^ 2);
        });
    }
}
