package dev.tideline.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.table.Cells;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RacksAndDrainsTest {
    private static final int PARTITIONS = 800;

    private CatalogState state = CatalogState.EMPTY;

    @ParameterizedTest
    @CsvSource({"6, 3", "16, 4", "200, 5", "1000, 25"})
    void racksThatAlternateCostNeitherCellsNorEvenness(int nodes, int racks) {
        found(nodes, node -> "rack " + node % racks);
        assertThat(homes()).allMatch(home -> racksOf(home) == 3);
        assertThat(homes())
                .allMatch(home -> home.stream()
                                .map(node -> Cells.of(node, nodes))
                                .distinct()
                                .count()
                        == 1);
        assertEven();
    }

    @Test
    void aCellThatIsAllOneRackIsGivenUp() {
        found(200, node -> "rack " + node / 40);
        assertThat(homes()).allMatch(home -> racksOf(home) == 3);
        assertEven();
    }

    @Test
    void twoRacksBothHoldEverything() {
        found(10, node -> node < 5 ? "left" : "right");
        assertThat(homes()).allMatch(home -> racksOf(home) == 2);
        assertEven();
    }

    @Test
    void aStandInComesFromARackThatHasNoCopyYet() {
        found(12, node -> "rack " + node % 3);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            List<Integer> home = placement().home(partition, 0);
            int lost = home.getLast();
            assertThat(placement().choose(partition, 0, 1, home.subList(0, 2), node -> node != lost))
                    .singleElement()
                    .matches(node -> node % 3 == lost % 3);
            assertThat(placement().choose(partition, 0, 3, List.of(), node -> node % 3 != 0))
                    .as("with a whole rack down")
                    .hasSize(3)
                    .matches(chosen -> racksOf(chosen) == 2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 16, 200})
    void yearsOfReplacementsKeepEachOneCheap(int nodes) {
        found(nodes, _ -> Member.NO_RACK);
        Random random = new Random(1);
        long moved = 0;
        int replacements = 40;
        for (int round = 0; round < replacements; round++) {
            moved += movedBy(new Command.Join("new", round));
            List<Member> active =
                    state.members().stream().filter(Member::isActive).skip(1).toList();
            int leaver = active.get(random.nextInt(active.size())).number();
            moved += movedBy(new Command.Drain(leaver));
            assertThat(loads()[leaver]).isZero();
            assertThat(placement().choose(0, 0, nodes + 1, List.of(), _ -> true))
                    .hasSize(nodes)
                    .doesNotContain(leaver);
            assertEven();
        }
        double share = 3.0 * PARTITIONS / nodes;
        assertThat(moved / (2.0 * replacements)).isLessThan(2.5 * share);
    }

    /** A node's share spreads over its partners when it is slow, so no two should be the same if that can be helped. */
    @ParameterizedTest
    @CsvSource({"200, 11", "1000, 3"})
    void nodesHaveManyPartners(int nodes, int fewest) {
        found(nodes, _ -> Member.NO_RACK);
        List<List<Integer>> homes = homes();
        for (int node = 0; node < nodes; node++) {
            int self = node;
            assertThat(homes.stream()
                            .filter(home -> home.contains(self))
                            .flatMap(List::stream)
                            .distinct())
                    .hasSizeGreaterThan(fewest);
        }
    }

    private void found(int nodes, IntFunction<String> rack) {
        apply(new Command.Found(
                1,
                IntStream.range(0, nodes)
                        .mapToObj(node -> new Member(node, "seed", node, node < 5))
                        .toList()));
        IntStream.range(0, nodes).forEach(node -> apply(new Command.NameRack(node, rack.apply(node))));
    }

    private void apply(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        step.outcome().orThrow();
        state = step.state();
    }

    private long movedBy(Command command) {
        List<List<Integer>> before = homes();
        apply(command);
        List<List<Integer>> after = homes();
        return IntStream.range(0, PARTITIONS)
                .mapToLong(partition -> after.get(partition).stream()
                        .filter(node -> !before.get(partition).contains(node))
                        .count())
                .sum();
    }

    private void assertEven() {
        assertThat(Arrays.stream(loads()).max().orElseThrow())
                .isLessThanOrEqualTo(Math.ceilDiv(3 * PARTITIONS, placement().nodes()) + 1);
    }

    private int[] loads() {
        int[] loads = new int[state.members().size()];
        homes().forEach(home -> home.forEach(node -> loads[node]++));
        return loads;
    }

    private long racksOf(List<? extends Integer> nodes) {
        return nodes.stream()
                .map(node -> state.members().get(node).rack())
                .distinct()
                .count();
    }

    private List<List<Integer>> homes() {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> placement().home(partition, 0))
                .toList();
    }

    private Placement placement() {
        return Placement.of(PARTITIONS, state.members());
    }
}
