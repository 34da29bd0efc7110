package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.schedule.Branching;
import dev.tideline.dataflow.schedule.Grid;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seats the two hops of a wide shuffle on the {@link Grid}. A stripe's reducers sit in the column of its combiners. */
record GridSeats(Query query, Grid grid, int stripes) {
    private static final int SEAT_AND_STAND_INS = 3;

    /** Where a district may combine a stripe, best first. If each seat has several, its whole cell may share in them. */
    List<Integer> combiner(int district, int stripe) {
        List<Integer> cell = query.health().orTheirHelpers(grid.seatAndStandIns(district, stripe));
        return best(cell, stripes >= 2 * grid.seatsPerDistrict() ? cell.size() : SEAT_AND_STAND_INS);
    }

    /** How many reducers can each have a seat of their own. */
    int size() {
        int columns = Math.min(stripes, grid.seatsPerDistrict());
        boolean needsRelays = (long) columns * grid.districts() * query.host().cores() > Branching.MAX_DIRECT_SPLITS;
        return columns * Math.max(1, grid.districts() - (needsRelays ? 1 : 0));
    }

    /** Each reducer's stand-ins are the next seats of its column. */
    List<Split> reducers(List<Buckets> work) {
        // If they are many, the gateway's own district relays for them.
        int skipped = work.size() > Branching.MAX_DIRECT_SPLITS ? 1 : 0;
        List<Split> splits = new ArrayList<>();
        for (int first = 0; first < work.size(); first = splits.size()) {
            int stripe = stripeOf(work.get(first));
            List<Integer> column = column(stripe, skipped);
            for (int turn = 0; first + turn < work.size() && stripeOf(work.get(first + turn)) == stripe; turn++) {
                splits.add(new Split(
                        work.get(first + turn),
                        IntStream.range(turn, turn + Math.min(SEAT_AND_STAND_INS, column.size()))
                                .mapToObj(seat -> column.get(seat % column.size()))
                                .toList()));
            }
        }
        return splits;
    }

    private int stripeOf(Buckets range) {
        return range.from() / Buckets.WIDTH * stripes / Buckets.COUNT;
    }

    /** Nearest first. Reducers need no data of their own, so they keep out of cells that are behind. */
    private List<Integer> column(int stripe, int skipped) {
        int own = grid.districtOf(grid.gateway());
        List<Integer> seats = IntStream.range(own + skipped, own + grid.districts())
                .map(district -> district % grid.districts())
                .filter(district -> !query.health().cells().isBehind(grid.cellOf(district, stripe)))
                .mapToObj(district -> grid.seat(district, stripe))
                .filter(node -> ReducerPlacement.isAvailable(query, node) && keepsUp(node))
                .toList();
        if (seats.size() >= SEAT_AND_STAND_INS) {
            return seats;
        }
        List<Integer> standIns = grid.seatAndStandIns((own + skipped) % grid.districts(), stripe);
        return best(Stream.concat(seats.stream(), standIns.stream()).toList(), SEAT_AND_STAND_INS);
    }

    private boolean keepsUp(int node) {
        return !ReducerPlacement.isSlow(query, node) && !query.health().isLaggard(node);
    }

    private List<Integer> best(List<Integer> candidates, int count) {
        List<Integer> chosen = Stream.concat(candidates.stream().filter(this::keepsUp), candidates.stream())
                .distinct()
                .filter(node -> ReducerPlacement.isAvailable(query, node))
                .limit(count)
                .toList();
        return chosen.isEmpty() ? List.of(query.host().self()) : chosen;
    }
}
