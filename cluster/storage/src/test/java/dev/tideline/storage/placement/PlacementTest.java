package dev.tideline.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Cells;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    private static final int PARTITIONS = 800;

    @ParameterizedTest
    @ValueSource(ints = {5, 7, 16, 31, 32, 200, 1000})
    void homesAreThreeNodesOfOneCellAndEvenlyLoaded(int nodes) {
        int[] loads = new int[nodes];
        for (List<Integer> home : homes(nodes)) {
            assertThat(home).hasSize(3).doesNotHaveDuplicates();
            assertThat(home.stream().map(node -> Cells.of(node, nodes)).distinct())
                    .hasSize(1);
            home.forEach(node -> loads[node]++);
        }
        IntSummaryStatistics load = Arrays.stream(loads).summaryStatistics();
        assertThat(load.getMax()).isLessThanOrEqualTo((int) Math.ceil(load.getAverage()) + 1);
    }

    @Test
    void everyNodeSharesPartitionsWithAllOfItsCell() {
        for (int node = 0; node < 16; node++) {
            int self = node;
            assertThat(homes(16).stream()
                            .filter(home -> home.contains(self))
                            .flatMap(List::stream)
                            .distinct())
                    .hasSize(16);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 16, 20, 200})
    void aNewMemberMovesFewCopies(int nodes) {
        List<List<Integer>> before = homes(nodes);
        List<List<Integer>> after = homes(nodes + 1);
        long moved = IntStream.range(0, PARTITIONS)
                .mapToLong(partition -> after.get(partition).stream()
                        .filter(node -> !before.get(partition).contains(node))
                        .count())
                .sum();
        double newMembersShare = 3.0 * PARTITIONS / (nodes + 1);
        assertThat((double) moved).isLessThan(1.5 * newMembersShare + 0.05 * 3 * PARTITIONS);
    }

    @Test
    void standInsComeFromTheSameCellWhileItHasAny() {
        Placement placement = Placement.of(PARTITIONS, 64);
        List<Integer> home = placement.home(7, 0);
        int cell = Cells.of(home.getFirst(), 64);

        assertThat(placement.choose(7, 0, 3, List.of(), node -> node != home.getFirst()))
                .hasSize(3)
                .containsAll(home.subList(1, 3))
                .allMatch(node -> Cells.of(node, 64) == cell);
        assertThat(placement.choose(7, 0, 3, List.of(), node -> Cells.of(node, 64) != cell))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 200})
    void shardsOfOnePartitionShareNoNode(int nodes) {
        Set<Integer> used = new HashSet<>();
        IntStream.range(0, 5)
                .forEach(shard -> used.addAll(Placement.of(PARTITIONS, nodes).home(3, shard)));
        assertThat(used).hasSize(15);
    }

    @Test
    void onlyAPartitionFarAboveANodesShareIsSplit() {
        assertThat(Shards.count(2_000_000, 100_000_000, 16)).isOne();
        assertThat(Shards.count(2_000_000, 100_000_000, 200)).isEqualTo(2);
        assertThat(Shards.count(20_000_000, 1_000_000_000, 1000)).isEqualTo(16);
        assertThat(Shards.count(500_000, 500_000, 200)).as("a small table").isOne();
        assertThat(Shards.count(100_000_000, 100_000_000, 16))
                .as("no more than the nodes can hold apart")
                .isEqualTo(6);
    }

    private static List<List<Integer>> homes(int nodes) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> Placement.of(PARTITIONS, nodes).home(partition, 0))
                .toList();
    }
}
