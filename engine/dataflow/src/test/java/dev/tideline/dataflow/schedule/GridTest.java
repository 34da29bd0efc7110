package dev.tideline.dataflow.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Cells;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
    @ParameterizedTest
    @ValueSource(ints = {32, 47, 200, 600, 1000})
    void aStripeHasOneColumnAndNoSeatIsAlsoARelayOrAStandIn(int nodes) {
        for (int gateway = 0; gateway < nodes; gateway += 7) {
            Grid grid = new Grid(nodes, gateway);
            Set<Integer> seats = new HashSet<>();
            Set<Integer> others = new HashSet<>(List.of(gateway));
            for (int district = 0; district < grid.districts(); district++) {
                for (int stripe = 0; stripe < grid.seatsPerDistrict(); stripe++) {
                    List<Integer> candidates = grid.seatAndStandIns(district, stripe);
                    int seat = candidates.getFirst();
                    assertThat(candidates).doesNotHaveDuplicates().allMatch(node -> node < nodes);
                    assertThat(grid.districtOf(seat)).isEqualTo(district);
                    assertThat(seat % Cells.NODES_PER_CELL).isEqualTo(grid.seat(0, stripe) % Cells.NODES_PER_CELL);
                    seats.add(seat);
                    others.add(candidates.get(1));
                    others.add(grid.relays(grid.cellOf(district, stripe)).getFirst());
                }
            }
            assertThat(seats).hasSize(Cells.count(nodes) * Grid.SEATS_PER_CELL).doesNotContainAnyElementsOf(others);
        }
    }
}
