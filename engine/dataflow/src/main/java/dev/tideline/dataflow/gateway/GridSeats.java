package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.schedule.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seats the two hops of a wide shuffle on the {@link Grid}. A stripe's reducers sit in the column of its combiners. */
record GridSeats(Query query, Grid grid, int stripes) {
    private static final int SEAT_AND_STAND_INS = 3;

    /** If each seat has several splits, its whole cell may share in them. */
    List<Integer> replicas(int district, int stripe) {
        List<Integer> candidates = grid.seatAndStandIns(district, stripe);
        long wanted = stripes >= 2 * grid.seatsPerDistrict() ? candidates.size() : SEAT_AND_STAND_INS;
        List<Integer> chosen = Stream.concat(
                        candidates.stream().filter(node -> !ReducerPlacement.isSlow(query, node)), candidates.stream())
                .distinct()
                .filter(node -> ReducerPlacement.isAvailable(query, node))
                .limit(wanted)
                .toList();
        return chosen.isEmpty() ? List.of(query.host().self()) : chosen;
    }

    /** How many reducers can each have a seat of their own. */
    int size() {
        return Math.min(stripes, grid.seatsPerDistrict()) * grid.districts();
    }

    /** Reducers need no data of their own, so they keep out of cells that are behind. The nearest districts come first. */
    List<Split> place(List<Buckets> work) {
        int own = grid.districtOf(grid.gateway());
        List<Split> splits = new ArrayList<>();
        List<Integer> districts = List.of();
        for (int index = 0, stripe = -1, turn = 0; index < work.size(); index++, turn++) {
            int itsStripe = work.get(index).from() / Buckets.WIDTH * stripes / Buckets.COUNT;
            if (itsStripe != stripe) {
                stripe = itsStripe;
                turn = 0;
                districts = keepingUp(own, stripe);
            }
            splits.add(new Split(work.get(index), replicas(districts.get(turn % districts.size()), stripe)));
        }
        return splits;
    }

    private List<Integer> keepingUp(int first, int stripe) {
        List<Integer> districts = IntStream.range(first, first + grid.districts())
                .mapToObj(district -> district % grid.districts())
                .filter(district -> !query.health().cells().isBehind(grid.cellOf(district, stripe)))
                .toList();
        return districts.isEmpty() ? List.of(first) : districts;
    }
}
