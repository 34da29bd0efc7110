package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tables that are partitioned alike are joined where they lie. */
class WithinPartitionsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 1000);

    @Test
    void faultsNeverChangeAnAnswer() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .forEach(seed -> new Scenario(seed, Memory.USUAL, Workload.WITHIN_PARTITIONS).play());
    }

    @Test
    void aJoinAndAGroupingTakeOneTaskForEachPartition() {
        Trial trial = new Trial().table("a", 1000, 5).table("b", 300, 5).on(Trial.BROADCAST);
        Client client = trial.run(
                "SELECT max(n), count(*) FROM (SELECT b.x, count(*) AS n FROM a JOIN b ON a.x = b.x GROUP BY b.x) g");
        assertThat(client.rows()).containsExactly(List.of(1L, 300L));
        assertThat(client.counts().tasks()).isEqualTo(5);
    }

    @Test
    void partitionsThatWouldNotFitInMemoryAreNotJoinedInPlace() {
        Memory little = new Memory(1000, 1 << 20, 1 << 20, 1 << 20);
        Trial trial = new Trial().table("a", 1000, 5).table("b", 300, 5).on(Trial.BROADCAST.with(little));
        Client client = trial.run("SELECT count(*) FROM a JOIN b ON a.x = b.x");
        assertThat(client.rows()).containsExactly(List.of(300L));
        assertThat(client.counts().tasks()).isGreaterThan(5);
    }

    @Test
    void tablesPartitionedDifferentlyAreNotJoinedInPlace() {
        Trial trial = new Trial().table("a", 1000, 5).table("b", 300, 4).on(Trial.BROADCAST);
        assertThat(trial.answer("SELECT count(*) FROM a JOIN b ON a.x = b.x")).containsExactly(List.of(300L));
    }

    @Test
    void aPartitionThatOnlyTheRightSideHasMustStillAnswer() {
        Trial trial = new Trial().table("one", 1, 5).table("many", 1000, 5).on(Trial.BROADCAST);
        List.of(3, 4, 5).forEach(node -> trial.cluster.node(node).crash());
        Client client = trial.run("SELECT one.x FROM one LEFT JOIN many ON many.x = one.x");
        assertThat(client.error()).isNotNull().hasMessageContaining("partition_id 2:");
    }
}
