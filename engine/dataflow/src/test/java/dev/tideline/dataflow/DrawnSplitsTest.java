package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Overheads;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans whose splits are made as they are dealt keep every promise. Replay with {@code -DfirstSeed=N -Dseeds=1}. */
class DrawnSplitsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 199);
    private static final Costs SLOW = new Costs(1, 200 * MILLISECOND, 1, 1);
    private static final Overheads FREE = new Overheads(0, 0, 0, 0, 1);

    @Test
    void faultsNeverChangeAnAnswer() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 200 != 0)
                .forEach(seed -> assertThatCode(Scenario.drawing(seed, 2 << (seed % 5))::play)
                        .as("seed %d", seed)
                        .doesNotThrowAnyException());
    }

    /** The scan would take 100 s, and nobody ever asks for that partition's splits. */
    @ParameterizedTest
    @ValueSource(ints = {8, 32})
    void aPartitionThatIsOutOfReachFailsTheScanAtItsDeadline(int nodes) {
        LongScans table = new LongScans(nodes, 500, 4);
        Trial trial = table.trial(1, 4, 64, SLOW, FREE);
        SimulatedCluster cluster = trial.cluster;
        Client client = table.start(trial, LongScans.FEW_GROUPS);
        cluster.after(
                SECOND,
                () -> table.replicas(0).forEach(node -> cluster.node(node).crash()));

        assertThat(cluster.runUntil(client::isOver, 36 * SECOND)).isTrue();
        assertThat(cluster.now()).isGreaterThan(30 * SECOND);
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(client.error()).hasMessageContaining("partition_id 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 32})
    void theOtherPartitionsGoOnUntilItReturns(int nodes) {
        LongScans table = new LongScans(nodes, 60, 4);
        Trial trial = table.trial(1, 4, 64, SLOW, FREE);
        SimulatedCluster cluster = trial.cluster;
        List<Integer> holders = table.replicas(0);
        holders.forEach(node -> cluster.node(node).crash());
        Client client = table.start(trial, LongScans.FEW_GROUPS);

        assertThat(cluster.runUntil(client::isStranded, 29 * SECOND)).isTrue();
        assertThat(client.counts().tasks()).isGreaterThan(table.splits * 9L / 10);
        cluster.node(holders.getLast()).restart();
        table.finish(cluster, client, LongScans.FEW_GROUPS);
    }
}
